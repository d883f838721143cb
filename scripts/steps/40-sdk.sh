need node nodejs npm
need npm npm
if ! node -e 'const [major, minor] = process.versions.node.split("."); process.exit(major * 100 + +minor < 2019 ? 1 : 0)'; then
  echo "the SDK needs Node 20.19 or later, which is newer than Debian 12's; install one" >&2
  exit 1
fi
need "${CHROMIUM:-chromium}" chromium
build
cd sdk
npm ci --ignore-scripts
npm test
