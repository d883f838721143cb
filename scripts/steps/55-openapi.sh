need_node
build
environment=$TRELLIS_BIN/../schemathesis
python_environment "$environment" schemathesis==4.32.5
SCHEMATHESIS=$environment/bin/schemathesis node --test tests/openapi.test.js
