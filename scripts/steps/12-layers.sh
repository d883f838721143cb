# A wallet builds without the replica, and the protocol's crates without the API's schemas.
refuse() {
  local tree
  tree=$(cargo tree --locked --edges normal --prefix none --package "$1")
  if grep -q "^$2 " <<<"$tree"; then
    echo "$1 must not depend on $2"
    exit 1
  fi
}
refuse trellis-client trellis-replica
for crate in quorum scp ledger books replica; do refuse "trellis-$crate" utoipa; done
