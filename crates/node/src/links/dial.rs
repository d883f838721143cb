//! Opening a socket to a name that may have several addresses.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::select_ok;
use tokio::net::{TcpStream, lookup_host};

/// How long an address has before the next is tried beside it, as in Happy Eyeballs (RFC 8305). Tried one after another,
/// an address that drops packets would use up the whole handshake's time, at every try.
const HEAD_START: Duration = Duration::from_millis(250);

pub(super) async fn connect(name: &str) -> io::Result<TcpStream> {
    connect_to_any(&Vec::from_iter(lookup_host(name).await?)).await
}

async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    if addresses.is_empty() {
        return Err(io::Error::other("its name has no address"));
    }
    let tries = (0..).zip(addresses).map(|(place, address)| {
        Box::pin(async move {
            tokio::time::sleep(place * HEAD_START).await;
            TcpStream::connect(address).await
        })
    });
    Ok(select_ok(tries).await?.0)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;
    use crate::links::handshake::HANDSHAKE_TIMEOUT;

    /// A listener whose queue is full, with the connections that fill it. The kernel drops the packets of any more.
    async fn silent() -> (TcpListener, Vec<TcpStream>) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (listener, mut queued) = (socket.listen(1).unwrap(), Vec::new());
        let address = listener.local_addr().unwrap();
        while let Ok(stream) = timeout(HEAD_START, TcpStream::connect(address)).await {
            queued.push(stream.unwrap());
        }
        (listener, queued)
    }

    #[tokio::test]
    async fn a_silent_first_address_does_not_hide_the_second() {
        let (first, _queued) = silent().await;
        let second = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&first, &second].map(|it| it.local_addr().unwrap());
        let stream = timeout(HANDSHAKE_TIMEOUT, connect_to_any(&addresses)).await;
        let stream = stream.expect("the second was never tried").unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }
}
