# All checks are in scripts/test, so that a laptop runs just what this does.
name: test

on:
  push:
    branches: [main]
  pull_request:
  # New advisories appear while the code stands still.
  schedule:
    - cron: "17 4 * * 1"

permissions:
  contents: read

concurrency:
  group: test-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 180
    env:
      ADVISORIES: 1
      # Ubuntu's own Chromium is a snap, which cannot read the tests' temporary folders.
      CHROMIUM: google-chrome
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install 1.95 --profile minimal --component rustfmt,clippy && rustup default 1.95
      - run: scripts/test
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: out
          path: out
