//! A relay that lets submissions through to a node only on a beat, as if its ledgers were that far apart. Reads pass at once.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};

const BEAT: Duration = Duration::from_secs(3);
/// Of HTTP/2. Only a submission has a body, which comes in frames of the kind `DATA`.
const PREFACE_BYTES: usize = 24;
const DATA: u8 = 0;

/// Takes the first frame out of `bytes`, if it is whole. Returns its kind too.
fn take_frame(bytes: &mut Vec<u8>) -> Option<(u8, Vec<u8>)> {
    let &[a, b, c, kind] = bytes.first_chunk()?;
    let length = 9 + u32::from_be_bytes([0, a, b, c]) as usize;
    (bytes.len() >= length).then(|| (kind, bytes.drain(..length).collect()))
}

#[derive(Clone, Copy)]
pub struct Beat(Instant);

impl Beat {
    pub fn start() -> Beat {
        Beat(Instant::now())
    }

    /// How many beats there have been.
    pub fn count(self) -> u32 {
        self.0.elapsed().div_duration_f64(BEAT) as u32
    }

    /// Returns the URL that stands in for `url`.
    pub async fn relay(self, url: &str) -> String {
        let node = url.trim_start_matches("http://").to_owned();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(self.pass_on(client, TcpStream::connect(&node).await.unwrap()));
            }
        });
        url
    }

    async fn pass_on(self, mut client: TcpStream, mut node: TcpStream) -> std::io::Result<()> {
        let ((mut requests, mut to_client), (mut answers, mut to_node)) =
            (client.split(), node.split());
        let hold = async {
            let mut preface = [0; PREFACE_BYTES];
            requests.read_exact(&mut preface).await?;
            to_node.write_all(&preface).await?;
            let (mut read, mut held, mut next) = (Vec::new(), Vec::new(), self.count() + 1);
            loop {
                tokio::select! {
                    biased;
                    () = sleep_until(self.0 + BEAT * next) => {
                        to_node.write_all(&std::mem::take(&mut held)).await?;
                        next = self.count() + 1;
                    }
                    count = requests.read_buf(&mut read) => if count? == 0 {
                        return Ok(());
                    }
                }
                while let Some((kind, frame)) = take_frame(&mut read) {
                    match kind {
                        DATA => held.extend(frame),
                        _ => to_node.write_all(&frame).await?,
                    }
                }
            }
        };
        tokio::select! {
            ended = hold => ended,
            ended = tokio::io::copy(&mut answers, &mut to_client) => ended.map(drop),
        }
    }
}
