build
"$TRELLIS_BIN/trellis-lab" sim --seeds 0..2000 --out out/sim
