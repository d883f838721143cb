need_go
need sqlite3 sqlite3
lane cli
build
cd outside-check
go test ./...
go run . -bin "$TRELLIS_BIN" -network ../networks/quick.toml -at-once 1 -hold 1s -outputs 3000 -rate 50 -reads 100
go run ./trials -bin "$TRELLIS_BIN" -jobs 6
