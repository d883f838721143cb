need_node
need_chromium
node_modules tests
build
cd tests
job_for_each_file shared console.test.js
