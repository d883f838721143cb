need_node
need "${CHROMIUM:-chromium}" chromium
node_modules tests
lane devnet
build
cd tests
CHROMIUM=$(command -v "${CHROMIUM:-chromium}") node_test console.test.js
