//! Fetches the rows of new requests while the writer decides earlier ones. Only speed depends on it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::time::timeout;
use trellis_books::Books as Rows;

use super::job::Job;
use crate::books::{Books, Phones};

const MOST_AT_ONCE: usize = 4_096;
/// After this the writer gets them anyway, and tells their askers if the database has failed.
const FETCH_TIME: Duration = Duration::from_millis(500);

pub async fn run(
    books: Arc<Books>,
    mut arrivals: UnboundedReceiver<Job>,
    writer: UnboundedSender<Job>,
) -> Infallible {
    let (mut jobs, network) = (Vec::new(), books.network());
    while arrivals.recv_many(&mut jobs, MOST_AT_ONCE).await > 0 {
        let mut unforeseen = jobs.iter();
        let foresee = |rows: &mut Rows| {
            for (request, _) in &mut unforeseen {
                request.foresee(&network, &mut rows.tables);
            }
            Ok(())
        };
        let _ = timeout(
            FETCH_TIME,
            books.working.read(0, &mut Phones::default(), foresee),
        )
        .await;
        jobs.drain(..).for_each(|job| _ = writer.send(job));
    }
    std::future::pending().await
}
