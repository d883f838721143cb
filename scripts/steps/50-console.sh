need_node
need "${CHROMIUM:-chromium}" chromium
build
cd tests
npm ci --ignore-scripts
CHROMIUM=$(command -v "${CHROMIUM:-chromium}") node --test console.test.js
