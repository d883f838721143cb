build
"$TRELLIS_BIN/trellis-lab" sim --seeds 0..2050 --out out/sim
