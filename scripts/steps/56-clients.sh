need_node
build
export CLIENTS_PYTHON=$TRELLIS_BIN/../clients
for package in openapi-python-client==0.29.1 blake3==1.0.12 PyNaCl==1.6.2; do python_environment "$CLIENTS_PYTHON" "$package"; done
cd tests
npm ci --ignore-scripts
node --test clients/clients.test.js
