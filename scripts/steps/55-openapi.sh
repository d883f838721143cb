need_node
environment=$toolchains/schemathesis
python_environment "$environment" schemathesis==4.32.5
lane devnet
build
SCHEMATHESIS=$environment/bin/schemathesis node_test tests/openapi.test.js
