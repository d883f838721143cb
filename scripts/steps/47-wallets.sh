need_node
node_modules tests
node_modules sdk
lane devnet
build
npm run --prefix sdk build
cd tests
node_test --test-concurrency=$(($(nproc) > 4 ? 4 : 1)) wallets/*.test.js
