need_node
need "${CHROMIUM:-chromium}" chromium
node_modules sdk
lane devnet
build
cd sdk
npm test
