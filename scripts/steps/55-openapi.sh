need_node
environment=$toolchains/schemathesis
python_environment "$environment" schemathesis==4.32.5
build
SCHEMATHESIS=$environment/bin/schemathesis job_for_each_file shared tests/openapi.test.js
