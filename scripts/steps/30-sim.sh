build
target/release/trellis-lab sim --seeds 0..2000 --out out/sim
