//! The first byte chooses the decoder.

#![no_main]

use trellis_lab::fuzz::Decoder;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((choice, bytes)) = input.split_first() {
        Decoder::ALL[usize::from(*choice) % Decoder::ALL.len()].feed(bytes);
    }
});
