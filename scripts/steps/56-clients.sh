need_node
export CLIENTS_PYTHON=$toolchains/clients
for package in openapi-python-client==0.29.1 blake3==1.0.12 PyNaCl==1.6.2; do python_environment "$CLIENTS_PYTHON" "$package"; done
node_modules tests
build
cd tests
job_for_each_file shared clients/clients.test.js
