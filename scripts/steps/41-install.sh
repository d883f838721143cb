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
# This compiles the program as it is shipped. The other steps run a build with the features that the tests turn on.
# It gives way to that build a little, since the store's long test waits for it.
(cd "$INSTALLED" && REPOSITORY=file://$TEST_RUN/repository CARGO_INSTALL_ROOT=$INSTALLED CARGO_TERM_QUIET=true \
  env -u CARGO_TARGET_DIR nice -n 3 bash -euc "$commands")

cd tests
TRELLIS_BIN=$INSTALLED/bin job_for_each_file shared installed.test.js
