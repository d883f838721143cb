need_node
need "${CHROMIUM:-chromium}" chromium
sdk_build
lane devnet
build
cd sdk
npm run test:built
