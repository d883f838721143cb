need_go
need_node
need sqlite3 sqlite3
sdk_build
go mod download -C outside-check
go build -C outside-check -buildvcs=false -o "$TEST_RUN/" . ./trials
job pure checker go test -C outside-check ./...
build
cd outside-check
job shared run "$TEST_RUN/outside-check" -bin "$TRELLIS_BIN" -network ../networks/quick.toml -at-once 1 -hold 1s -outputs 3000 -rate 50 -reads 100
trials=("$TEST_RUN/trials" -bin "$TRELLIS_BIN" -sdk ../sdk)
names=$("${trials[@]}" -list)
[[ -n $names ]]
for name in $names; do job shared "$name" "${trials[@]}" "$name"; done
