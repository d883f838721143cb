module trellis/outside-check

go 1.24

require (
	github.com/hdevalence/ed25519consensus v0.2.0
	lukechampine.com/blake3 v1.5.3
)

require (
	filippo.io/edwards25519 v1.0.0 // indirect
	github.com/klauspost/cpuid/v2 v2.0.9 // indirect
)
