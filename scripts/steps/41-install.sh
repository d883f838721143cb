# Installs the program and the SDK as docs/start/installing.md says, outside the checkout, and uses both.
need git git
need cc build-essential
need_node
node_modules tests

export INSTALLED=$TEST_RUN/installed
mkdir "$INSTALLED" "$TEST_RUN/repository"
# A repository of the files as they are now, committed or not.
git ls-files -z --cached --others --exclude-standard | tar -c --null --ignore-failed-read -T - | tar -x -C "$TEST_RUN/repository"
(cd "$TEST_RUN/repository" && git init -q && git add -f . && git -c user.name=test -c user.email=test@localhost commit -qm test)

commands=$(sed -n '/^```sh/,/^```/{/^```/!p}' docs/start/installing.md)
echo '{ "type": "module" }' >"$INSTALLED/package.json"
# This compiles everything anew, so it takes only the processor time that the steps before the lanes leave over.
(cd "$INSTALLED" && REPOSITORY=file://$TEST_RUN/repository CARGO_INSTALL_ROOT=$INSTALLED CARGO_TERM_QUIET=true CARGO_BUILD_JOBS=8 \
  env -u CARGO_TARGET_DIR nice -n 19 bash -euc "$commands")

lane devnet
cd tests
TRELLIS_BIN=$INSTALLED/bin node_test installed.test.js
