need_node
need "${CHROMIUM:-chromium}" chromium
build
cd sdk
npm ci --ignore-scripts
npm test
