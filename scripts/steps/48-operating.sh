need_node
need sqlite3 sqlite3
need openssl openssl
node_modules tests
sdk_build
lane operating
build
cd tests
node_test --test-concurrency=$(($(nproc) > 4 ? 3 : 1)) operating/*.test.js
