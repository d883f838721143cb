//! Sending each request when it falls due, and sending again whatever part of it gets no final answer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use trellis_client::api::PaymentStatus;
use trellis_client::{Client, ClientError};
use trellis_ledger::{Hash, PaymentView};

use super::stock::Request;
use crate::clock::{Clock, Micros, SECOND, micros};
use crate::load::FIRST_BACKOFF;
use crate::measure::cpu_s;
use crate::plan::Setting;

const MOST_THREADS: usize = 8;
const WAIT: Duration = Duration::from_secs(20);
/// Nothing is sent later than this after the last phase.
const LAST_TRIES_WITHIN: Micros = 10 * SECOND;

pub struct Sent {
    pub deliveries: Vec<Delivery>,
    /// What the load itself used.
    pub cpu_s: f64,
}

/// What came of one request.
pub struct Delivery {
    pub phase: usize,
    pub due: Micros,
    pub sent: Micros,
    pub ids: Vec<Hash>,
    /// One for each id.
    pub fates: Vec<Fate>,
    /// Its payments' tries that got no final answer.
    pub refusals: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Open,
    Confirmed {
        at: Micros,
        ledger: u64,
        first_output: u64,
    },
    /// It was rejected, or called expired, or answered under another id.
    Wronged,
}

struct Clients {
    clock: Clock,
    nodes: Vec<Client>,
    /// By phase.
    longest_backoffs: Vec<Micros>,
    give_up_at: Micros,
    pauses: bool,
}

/// Blocks until every request has ended.
pub fn send(setting: &Setting, requests: Vec<Request>, clock: Clock) -> anyhow::Result<Sent> {
    if let Some(cores) = setting.plan.options.cores {
        crate::cores::keep_off_the_nodes(cores.get())?;
    }
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(MOST_THREADS.min(std::thread::available_parallelism()?.get()))
        .thread_name("load")
        .enable_all()
        .build()?;
    let connect = |node| Client::new(&setting.url(node)).map(|it| it.forgetful());
    let phases = setting.workload.phases.iter();
    let clients = Arc::new(Clients {
        clock,
        nodes: Result::from_iter((0..setting.network.nodes.len()).map(connect))?,
        longest_backoffs: phases.map(|it| micros(it.traffic.retry_s)).collect(),
        give_up_at: micros(setting.workload.duration_s()) + LAST_TRIES_WITHIN,
        pauses: setting.plan.options.pausing_clients,
    });
    let used_s = || cpu_s(std::process::id()).unwrap_or(0.0);
    runtime.block_on(async {
        join_all(clients.nodes.iter().map(Client::latest_ledger)).await;
        let (before_s, mut tasks) = (used_s(), Vec::with_capacity(requests.len()));
        for request in requests {
            if request.due > clock.now() || request.due == 0 {
                clock.until(request.due).await;
            }
            tasks.push(tokio::spawn(clients.clone().deliver(request)));
        }
        Ok(Sent {
            deliveries: try_join_all(tasks).await?,
            cpu_s: used_s() - before_s,
        })
    })
}

impl Clients {
    async fn deliver(self: Arc<Self>, request: Request) -> Delivery {
        let Request {
            phase,
            due,
            body,
            ids,
            ..
        } = request;
        let (sent, fates) = (self.clock.now(), vec![Fate::Open; ids.len()]);
        let mut delivery = Delivery {
            phase,
            due,
            sent,
            ids,
            fates,
            refusals: 0,
        };
        let mut open = (Vec::from_iter(0..delivery.ids.len()), body.clone());
        let mut backoff = FIRST_BACKOFF;
        for node in request.node.. {
            let retried = if node == request.node {
                0
            } else {
                open.0.len()
            };
            // After a broken request, as after a refusal, the payments are still open.
            _ = self.try_once(node, open, retried, &mut delivery).await;
            if !delivery.fates.contains(&Fate::Open) {
                break;
            }
            open = open_part(&body, &delivery.fates);
            delivery.refusals += open.0.len() as u64;
            let next = self.clock.now() + backoff;
            if next > self.give_up_at {
                break;
            }
            self.clock.until(next).await;
            backoff = self.longest_backoffs[phase].min(2 * backoff);
        }
        delivery
    }

    async fn try_once(
        &self,
        node: usize,
        (places, body): (Vec<usize>, Bytes),
        retried: usize,
        delivery: &mut Delivery,
    ) -> Result<(), ClientError> {
        let client = &self.nodes[node % self.nodes.len()];
        client.check_pause(retried > 0)?;
        let mut answers = client
            .submit_bytes(body, places.len(), retried, WAIT)
            .await?;
        while let Some((index, answer)) = answers.next().await? {
            let place = places[index];
            if let Some(answer) = answer.as_ref().ok().filter(|_| self.pauses) {
                client.pause_if_refused(answer, retried > 0);
            }
            delivery.fates[place] = match answer {
                Err(error) if error.retry => Fate::Open,
                Ok(answer) if answer.id == delivery.ids[place] => match answer.status {
                    PaymentStatus::Confirmed {
                        ledger,
                        first_output,
                    } => {
                        let at = self.clock.now();
                        Fate::Confirmed {
                            at,
                            ledger,
                            first_output,
                        }
                    }
                    PaymentStatus::Rejected { .. } | PaymentStatus::Expired => Fate::Wronged,
                    _ => Fate::Open,
                },
                _ => Fate::Wronged,
            };
        }
        Ok(())
    }
}

/// The places and the bytes of the payments that have no final answer.
fn open_part(mut rest: &[u8], fates: &[Fate]) -> (Vec<usize>, Bytes) {
    let (mut places, mut bytes) = (Vec::new(), Vec::new());
    for (place, fate) in fates.iter().enumerate() {
        let payment;
        (payment, rest) = PaymentView::split_first(rest).expect("the load signed it");
        if *fate == Fate::Open {
            places.push(place);
            bytes.extend_from_slice(payment.bytes());
        }
    }
    (places, bytes.into())
}
