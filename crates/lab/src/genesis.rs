//! The genesis of a test network, made on all cores and never held in memory.

use rayon::prelude::*;
use trellis_ledger::trust::TrustMap;
use trellis_ledger::{
    Asset, Charter, GENESIS_CHUNK_OUTPUTS, Genesis, GenesisError, Hash, OUTPUT_BYTES,
};
use trellis_store::GenesisWriter;

use crate::wallets::Wallets;
use trellis_sim::network::test_key;

/// With a `writer` it also goes to disk, first outputs and all. A host that runs no node needs only the document.
pub fn make(
    wallets: &Wallets,
    charter: Charter,
    map: TrustMap,
    close_time_ms: u64,
    writer: Option<GenesisWriter>,
) -> anyhow::Result<Genesis> {
    let output_count = wallets.output_count();
    let chunk = |index: u64| -> anyhow::Result<(Hash, Vec<u64>)> {
        let first = index * GENESIS_CHUNK_OUTPUTS;
        let outputs = wallets.first_outputs(first..output_count.min(first + GENESIS_CHUNK_OUTPUTS));
        let mut supplies = vec![0; wallets.asset_codes.len()];
        let mut bytes = Vec::with_capacity(outputs.len() * OUTPUT_BYTES);
        for output in outputs {
            supplies[usize::from(output.asset)] += output.amount;
            bytes.extend_from_slice(&output.to_bytes());
        }
        let written = writer
            .as_ref()
            .map(|writer| writer.write_chunk(index, &bytes))
            .transpose()?;
        Ok((
            written.unwrap_or_else(|| Genesis::chunk_hash(&bytes)),
            supplies,
        ))
    };
    let chunks: Vec<_> = (0..output_count.div_ceil(GENESIS_CHUNK_OUTPUTS))
        .into_par_iter()
        .map(chunk)
        .collect::<Result<_, _>>()?;

    let mut genesis = Genesis {
        close_time_ms,
        output_count,
        ..unfunded(wallets, charter, map)
    };
    for (hash, supplies) in chunks {
        genesis.chunks.push(hash);
        genesis
            .assets
            .iter_mut()
            .zip(supplies)
            .for_each(|(asset, supply)| asset.supply += supply);
    }
    genesis.check()?;
    writer.map(|writer| writer.finish(&genesis)).transpose()?;
    Ok(genesis)
}

/// The genesis of an aged network. It has the wallets' money in its supplies, but no outputs.
pub fn make_aged(
    wallets: &Wallets,
    charter: Charter,
    map: TrustMap,
    close_time_ms: u64,
    writer: Option<GenesisWriter>,
) -> anyhow::Result<Genesis> {
    let mut genesis = Genesis {
        close_time_ms,
        ..unfunded(wallets, charter, map)
    };
    let assets = genesis.assets.iter_mut().zip(wallets.supplies());
    assets.for_each(|(asset, supply)| asset.supply = supply);
    writer.map(|writer| writer.finish(&genesis)).transpose()?;
    Ok(genesis)
}

/// Finds whatever would be wrong with the genesis, without the work of making it.
pub fn check(wallets: &Wallets, charter: Charter, map: TrustMap) -> Result<(), GenesisError> {
    unfunded(wallets, charter, map).check()
}

fn unfunded(wallets: &Wallets, charter: Charter, map: TrustMap) -> Genesis {
    let asset = |code: &String| Asset {
        code: code.clone(),
        decimals: 2,
        freezable: wallets.are_freezable,
        issuer: test_key(code).public(),
        supply: 0,
    };
    let assets = wallets.asset_codes.iter().map(asset).collect();
    Genesis {
        name: "lab".into(),
        close_time_ms: 0,
        charter,
        assets,
        map,
        output_count: 0,
        chunks: Vec::new(),
    }
}
