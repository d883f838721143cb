# From the repository's root: docker build -f deploy/Dockerfile -t trellis .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY .cargo .cargo
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY networks networks
COPY examples examples
RUN cargo build --release --locked

FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /source/target/release/trellis /usr/local/bin/trellis
# Mount the node's folder here: node.toml, node.key, data and data-mark, owned by user 65532.
WORKDIR /node
EXPOSE 7400 7500
ENTRYPOINT ["/usr/local/bin/trellis"]
CMD ["node", "node.toml"]
