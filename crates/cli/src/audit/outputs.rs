//! The audit's own copy of every output, in a file that vanishes when it ends.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use trellis_ledger::{OUTPUT_BYTES, Output};

pub struct Outputs(File);

impl Outputs {
    pub fn in_folder(folder: &Path) -> io::Result<Outputs> {
        tempfile::tempfile_in(folder).map(Outputs)
    }

    pub fn append(&mut self, outputs: &[u8]) -> io::Result<()> {
        self.0.write_all(outputs)
    }

    pub fn get(&self, number: u64) -> io::Result<Output> {
        let mut bytes = [0; OUTPUT_BYTES];
        self.0
            .read_exact_at(&mut bytes, number * OUTPUT_BYTES as u64)?;
        Ok(Output::from_bytes(&bytes))
    }
}
