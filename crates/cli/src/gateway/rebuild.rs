//! `trellis gateway rebuild`.

use trellis_gateway::Lost;

pub fn print(Lost { lines, unsaved }: &Lost) {
    for line in lines {
        println!("{line}");
    }
    eprintln!(
        "The books are rebuilt. {} things that they said are no longer so, and each has a line above.",
        lines.len()
    );
    if let Some((first, last)) = unsaved.clone().map(|it| it.into_inner()) {
        eprintln!(
            "A gateway answered from ledgers {first} to {last}, and never saved them. If the network has given those up, \
             no line tells of them, so send again each request that was confirmed in one."
        );
    }
}
