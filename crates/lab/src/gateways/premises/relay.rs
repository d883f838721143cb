//! A TCP link between two regions, on one machine.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

const READ_BYTES: usize = 16 << 10;
/// What a link holds before its sender must wait.
const READS_UNDER_WAY: usize = 1_024;
const BACKLOG: u32 = 4_096;

/// What faults do to a link now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub lag: Duration,
    /// While there is one, nothing arrives. As with TCP, it all does afterwards.
    pub cuts: u32,
}

#[derive(Clone)]
pub struct Relay {
    pub address: SocketAddr,
    pub weather: watch::Sender<Weather>,
    one_way: Duration,
}

impl Relay {
    pub fn open(threads: &Handle, to: String, round_trip: Duration) -> std::io::Result<Relay> {
        let _entered = threads.enter();
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(BACKLOG)?;
        let relay = Relay {
            address: listener.local_addr()?,
            weather: watch::Sender::default(),
            one_way: round_trip / 2,
        };
        let serving = relay.clone();
        tokio::spawn(async move {
            loop {
                if let Ok((caller, _)) = listener.accept().await {
                    tokio::spawn(serving.clone().carry(caller, to.clone()));
                }
            }
        });
        Ok(relay)
    }

    async fn carry(self, caller: TcpStream, to: String) -> std::io::Result<()> {
        // The handshake takes a round trip, and the server hears of the connection with its first bytes.
        let opened = Instant::now() + 3 * self.one_way;
        caller.set_nodelay(true)?;
        let (from_caller, to_caller) = caller.into_split();
        let (there, arriving) = mpsc::channel(READS_UNDER_WAY);
        let (back, returning) = mpsc::channel(READS_UNDER_WAY);
        let far_end = async {
            self.pass(opened).await;
            let server = TcpStream::connect(to).await?;
            server.set_nodelay(true)?;
            let (from_server, to_server) = server.into_split();
            tokio::try_join!(
                self.deliver(arriving, to_server),
                self.collect(from_server, back),
                self.deliver(returning, to_caller)
            )
        };
        tokio::try_join!(self.collect(from_caller, there), far_end).map(drop)
    }

    /// The end of the stream travels too, as no bytes.
    async fn collect(
        &self,
        mut from: OwnedReadHalf,
        link: mpsc::Sender<(Instant, BytesMut)>,
    ) -> std::io::Result<()> {
        let mut buffer = BytesMut::new();
        loop {
            buffer.reserve(READ_BYTES);
            let count = from.read_buf(&mut buffer).await.unwrap_or(0);
            let arrival = Instant::now() + self.one_way + self.weather.borrow().lag;
            if link.send((arrival, buffer.split())).await.is_err() || count == 0 {
                return Ok(());
            }
        }
    }

    async fn deliver(
        &self,
        mut link: mpsc::Receiver<(Instant, BytesMut)>,
        mut to: OwnedWriteHalf,
    ) -> std::io::Result<()> {
        while let Some((arrival, bytes)) = link.recv().await {
            self.pass(arrival).await;
            to.write_all(&bytes).await?;
        }
        Ok(())
    }

    async fn pass(&self, arrival: Instant) {
        sleep_until(arrival).await;
        _ = self.weather.subscribe().wait_for(|it| it.cuts == 0).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn bytes_take_the_round_trip_and_outlast_a_cut() {
        let (round_trip, echo) = (Duration::from_millis(100), TcpListener::bind("127.0.0.1:0"));
        let echo = echo.await.unwrap();
        let relay = Relay::open(
            &Handle::current(),
            echo.local_addr().unwrap().to_string(),
            round_trip,
        )
        .unwrap();
        tokio::spawn(async move {
            let (mut from, mut to) = echo.accept().await?.0.into_split();
            tokio::io::copy(&mut from, &mut to).await
        });
        let began = Instant::now();
        let mut stream = TcpStream::connect(relay.address).await.unwrap();
        for round_trips in [2, 3] {
            stream.write_u8(7).await.unwrap();
            assert_eq!(stream.read_u8().await.unwrap(), 7);
            assert!(began.elapsed() >= round_trips * round_trip);
        }
        relay.weather.send_modify(|it| it.cuts += 1);
        stream.write_u8(8).await.unwrap();
        assert!(timeout(3 * round_trip, stream.read_u8()).await.is_err());
        relay.weather.send_modify(|it| it.cuts -= 1);
        assert_eq!(stream.read_u8().await.unwrap(), 8);
    }
}
