//! From a bare socket to a connection whose peer, network, version and channel are known.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use trellis_ledger::{Hash, PublicKey, SecretKey, encode};
use trellis_net::{Capped, LinkCap};
use trellis_replica::{Channel, WIRE_VERSION};

use super::dial::connect;
use super::socket::{OnBytes, Socket};
use super::tls;

/// For all of it, from the first packet to the hellos.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
/// A peer that acknowledges nothing for this long is gone, which the kernel finds out.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);
const HELLO_BYTES: usize = 32 + 8 + 1 + 1;
/// TLS alone would ask the kernel for 4 KiB at a time.
const READ_BUFFER_BYTES: [usize; 3] = [4 << 10, 32 << 10, 256 << 10];

pub(super) type Stream = TlsStream<BufReader<Socket>>;

#[derive(Debug, thiserror::Error)]
pub(super) enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it did not finish its handshake in time")]
    Slow(#[from] tokio::time::error::Elapsed),
    #[error(
        "it speaks wire version {0} and this node {WIRE_VERSION}; upgrade the older of the two"
    )]
    Version(u16),
    #[error(
        "it belongs to another network, {0}; check the address, and `network` in both configurations"
    )]
    Network(Hash),
    #[error("its key {0} is not in this node's trust map; its firm must add it by a trust edit")]
    Stranger(PublicKey),
    #[error(
        "its trust map lacks this node's key; it is behind, or this node's firm has yet to add the key"
    )]
    Unwelcome,
    #[error("it has this node's own key; give each node a key and an address of its own")]
    Itself,
    #[error(
        "its key {0} is not the one that this node's trust map lists there; the map is out of date, or the address relays to another node"
    )]
    Misplaced(PublicKey),
    #[error("nothing came over it, though its connections stayed open")]
    Silent,
    #[error("it broke the protocol: {0}")]
    Protocol(&'static str),
}

impl LinkError {
    /// Whether it is more than a peer that is down or out of reach.
    pub fn needs_an_operator(&self) -> bool {
        !matches!(
            self,
            LinkError::Io(_) | LinkError::Slow(_) | LinkError::Silent
        )
    }
}

/// Each side's first message, after two bytes of wire version. The side that dialled speaks first.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Hello {
    network: Hash,
    /// The same on the three connections of one link.
    link_id: u64,
    channel: u8,
    welcome: bool,
}

pub(super) struct Connection {
    pub peer: PublicKey,
    pub link_id: u64,
    pub channel: Channel,
    pub stream: Stream,
}

pub(super) struct Handshaker {
    network: Hash,
    me: PublicKey,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Handshaker {
    pub fn new(network: Hash, key: &SecretKey) -> io::Result<Handshaker> {
        let (connector, acceptor) = tls::endpoints(key).map_err(io::Error::other)?;
        Ok(Handshaker {
            network,
            me: key.public(),
            connector,
            acceptor,
        })
    }

    /// It then dials as a node does that is older than packing.
    #[cfg(test)]
    pub fn unable_to_unpack(mut self) -> Handshaker {
        let mut config = (**self.connector.config()).clone();
        config.alpn_protocols.clear();
        self.connector = Arc::new(config).into();
        self
    }

    #[cfg(test)]
    pub async fn dial(
        &self,
        address: &str,
        link_id: u64,
        channel: Channel,
    ) -> Result<Connection, LinkError> {
        self.dial_checking(address, link_id, channel, |_| Ok(()))
            .await
    }

    /// A peer whose key fails `check` gets no hello, so it never takes the connection for part of a new link.
    pub async fn dial_checking(
        &self,
        address: &str,
        link_id: u64,
        channel: Channel,
        check: impl Fn(&PublicKey) -> Result<(), LinkError>,
    ) -> Result<Connection, LinkError> {
        let socket = connect(address).await?;
        let name = socket.peer_addr()?.ip().into();
        let mut stream = Stream::from(self.connector.connect(name, prepare(socket)?).await?);
        let peer = proven_key(&stream)?;
        if peer == self.me {
            return Err(LinkError::Itself);
        }
        check(&peer)?;
        send_hello(
            &mut stream,
            Hello {
                network: self.network,
                link_id,
                channel: channel as u8,
                welcome: true,
            },
        )
        .await?;
        if !self.receive_hello(&mut stream).await?.welcome {
            return Err(LinkError::Unwelcome);
        }
        Ok(Connection {
            peer,
            link_id,
            channel,
            stream,
        })
    }

    pub async fn accept(
        &self,
        socket: TcpStream,
        is_welcome: impl Fn(&PublicKey) -> bool,
    ) -> Result<Connection, LinkError> {
        let mut stream = Stream::from(self.acceptor.accept(prepare(socket)?).await?);
        let peer = proven_key(&stream)?;
        // Even a peer that will be refused gets a hello, from which it can tell its operator why.
        let (received, welcome) = (self.receive_hello(&mut stream).await, is_welcome(&peer));
        send_hello(
            &mut stream,
            Hello {
                network: self.network,
                link_id: 0,
                channel: 0,
                welcome,
            },
        )
        .await?;
        let Hello {
            link_id, channel, ..
        } = received?;
        let channel = *Channel::ALL
            .get(usize::from(channel))
            .ok_or(LinkError::Protocol("an unknown channel"))?;
        if welcome {
            Ok(Connection {
                peer,
                link_id,
                channel,
                stream,
            })
        } else {
            Err(LinkError::Stranger(peer))
        }
    }

    async fn receive_hello(&self, stream: &mut Stream) -> Result<Hello, LinkError> {
        let version = stream.read_u16_le().await?;
        if version != WIRE_VERSION {
            return Err(LinkError::Version(version));
        }
        let mut bytes = [0; HELLO_BYTES];
        stream.read_exact(&mut bytes).await?;
        let hello = Hello::try_from_slice(&bytes)?;
        if hello.network == self.network {
            Ok(hello)
        } else {
            Err(LinkError::Network(hello.network))
        }
    }
}

impl Connection {
    pub fn can_unpack(&self) -> bool {
        self.stream.get_ref().1.alpn_protocol() == Some(tls::PACKING)
    }

    /// Moves the socket to the thread that calls this, and fits it to its channel.
    pub fn move_to_this_thread(
        mut self,
        on_bytes: Option<OnBytes>,
        link_cap: Option<Arc<LinkCap>>,
    ) -> io::Result<Stream> {
        let reader = self.stream.get_mut().0;
        let socket = SockRef::from(&reader.get_ref().tcp.stream).try_clone()?;
        // A link's connections end together, so one of them can detect a dead peer for all.
        if self.channel == Channel::Votes {
            socket.set_tcp_keepalive(
                &TcpKeepalive::new()
                    .with_time(SILENCE_LIMIT / 2)
                    .with_interval(SILENCE_LIMIT / 5),
            )?;
        }
        #[cfg(target_os = "linux")]
        socket.set_tcp_user_timeout(Some(SILENCE_LIMIT))?;
        // Megabytes could otherwise wait in the socket, where the outbox cannot see that it is asked for a copy of them.
        #[cfg(target_os = "linux")]
        if self.channel != Channel::Votes {
            let _ = socket.set_tcp_notsent_lowat(super::outbox::WRITE_BYTES as u32);
        }
        *reader = BufReader::with_capacity(
            READ_BUFFER_BYTES[self.channel as usize],
            Socket {
                tcp: Capped::new(TcpStream::from_std(socket.into())?, link_cap),
                on_bytes,
            },
        );
        Ok(self.stream)
    }
}

/// Every read bypasses a buffer of one byte, so nothing is lost when [`Connection::move_to_this_thread`] replaces it with the real one.
fn prepare(socket: TcpStream) -> io::Result<BufReader<Socket>> {
    socket.set_nodelay(true)?;
    // Lanes send in bursts. The usual CUBIC closes its window between them, and after each loss, so that a batch needs
    // several round trips and misses its leader. A kernel may lack BBR, or keep it for root, and then we do without.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(&socket).set_tcp_congestion(b"bbr");
    Ok(BufReader::with_capacity(
        1,
        Socket {
            tcp: Capped::new(socket, None),
            on_bytes: None,
        },
    ))
}

fn proven_key(stream: &Stream) -> Result<PublicKey, LinkError> {
    tls::peer_key(stream.get_ref().1).ok_or(LinkError::Protocol("a key that is not Ed25519"))
}

async fn send_hello(stream: &mut Stream, hello: Hello) -> io::Result<()> {
    stream.write_all(&encode(&(WIRE_VERSION, hello))).await?;
    stream.flush().await
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// What version 0.1.0 speaks.
    const RELEASED_WIRE_VERSION: u16 = 11;

    #[tokio::test]
    #[should_panic(expected = "the release before cannot link: Version(11)")] // Expected to fail: bug 89.
    async fn a_node_links_with_the_release_before_it() {
        let network = Hash([7; 32]);
        let [old, new] =
            [1, 2].map(|seed| Handshaker::new(network, &SecretKey::from_seed([seed; 32])).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let dials = async {
            let socket = prepare(TcpStream::connect(address).await.unwrap()).unwrap();
            let stream = old.connector.connect(address.ip().into(), socket).await;
            let hello = Hello {
                network,
                link_id: 1,
                channel: 0,
                welcome: true,
            };
            let (mut stream, bytes) = (stream.unwrap(), encode(&(RELEASED_WIRE_VERSION, hello)));
            stream.write_all(&bytes).await.unwrap();
            stream.flush().await.unwrap();
            stream
        };
        let accepts = async {
            let (socket, _) = listener.accept().await.unwrap();
            new.accept(socket, |_| true).await
        };
        let (_stream, accepted) = tokio::join!(dials, accepts);
        accepted.expect("the release before cannot link");
    }
}
