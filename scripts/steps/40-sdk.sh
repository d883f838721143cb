need node nodejs npm
need npm npm
need "${CHROMIUM:-chromium}" chromium
build
cd sdk
npm ci --ignore-scripts
npm test
