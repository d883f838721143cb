//! Whether a seed is known to have had no books yet.
//!
//! Nothing in a seed shows that a gateway from before accounts has used it, and an empty account would shut those books out for
//! good. So `init` notes the seed that it makes, and a gateway asks for an empty account's certificate for no other.

use std::path::Path;

use crate::config::Config;
use crate::keys::Keys;
use crate::seeds::Seeds;

const NOTE: &str = "made-by-init";

/// For a `seed` that has just been drawn for the gateway in that `folder`. The note holds no secret.
pub fn note_new_seed(folder: &Path, seed: &[u8; 32]) -> std::io::Result<()> {
    std::fs::write(folder.join(NOTE), name_of(&Keys::from_seed(seed)))
}

pub fn is_new(config: &Config, seeds: &Seeds) -> bool {
    let noted = std::fs::read_to_string(config.path.with_file_name(NOTE));
    noted.is_ok_and(|it| it == name_of(&seeds.first()))
}

fn name_of(keys: &Keys) -> String {
    keys.identity().public().to_string()
}
