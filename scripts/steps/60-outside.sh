PATH=$PATH:/usr/local/go/bin
if ! command -v go >/dev/null || ! go list -C outside-check -m >/dev/null; then
  echo "the outside check needs Go 1.24 or later, which is newer than Debian 12's; install one from https://go.dev/dl" >&2
  exit 1
fi
build
cd outside-check
if gofmt -l . | grep .; then exit 1; fi
go vet ./...
go test ./...
go run . -bin "$TRELLIS_BIN" -network ../networks/quick.toml -at-once 1 -hold 1s -outputs 3000 -rate 50 -reads 100
