# One firm on one machine: a validator, a watcher, two gateways and their PostgreSQL. deploy/README.md says how to fill $FIRM_DIR.

x-trellis: &trellis
  build: { context: .., dockerfile: deploy/Dockerfile }
  # So whatever listens on loopback stays private, and needs no TLS.
  network_mode: host
  restart: unless-stopped
  # It passes signals on. As process 1, a gateway would ignore SIGTERM.
  init: true
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  # A core dump would hold a key.
  ulimits: { nofile: 65536, core: 0 }
  working_dir: /trellis

x-node: &node
  <<: *trellis
  command: [node, node.toml]
  stop_grace_period: 1m

x-gateway: &gateway
  <<: *trellis
  # It waits for its database and its nodes by itself.
  command: [gateway, gateway.toml]
  environment:
    PGPASSWORD: ${DATABASE_PASSWORD:?choose a password for PostgreSQL}

services:
  validator:
    <<: *node
    volumes: ["${FIRM_DIR:?name the folder that has the folders of all services}/validator:/trellis"]
  watcher:
    <<: *node
    volumes: ["${FIRM_DIR}/watcher:/trellis"]
  gateway-1:
    <<: *gateway
    volumes: ["${FIRM_DIR}/gateway-1:/trellis"]
  gateway-2:
    <<: *gateway
    volumes: ["${FIRM_DIR}/gateway-2:/trellis"]

  postgres:
    image: postgres:15-bookworm
    restart: unless-stopped
    ports: ["127.0.0.1:5432:5432"]
    # A million customers and ten million payments have about 3 GB of indexes.
    command: [postgres, -c, shared_buffers=4GB, -c, max_wal_size=8GB]
    shm_size: 1gb
    environment:
      POSTGRES_USER: trellis
      POSTGRES_PASSWORD: ${DATABASE_PASSWORD}
    volumes: ["${FIRM_DIR}/postgres:/var/lib/postgresql/data"]
