need_node
need_chromium
sdk_build
build
cd sdk
job shared tests npm run test:built
