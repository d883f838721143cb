# Reloading and deploying

A firm that tried `5c0b2fb9` had to restart its gateway for each token and certificate, saw no expiry anywhere, and found no alert for the gateway. `cargo install` failed for it, and `npm pack` made an empty SDK.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How to reload | Swap the tokens and certificates in place | Starting the process anew would reload everything, but drops the requests that wait for a ledger, and a bad file would end it |
| All files or none | Each by itself | A half-renewed certificate would keep a stolen token alive |
| When a removal counts | Before it is recorded | After: no token could be revoked while the network is down |
| A new `screening_url` | The file is refused | Recording it would tell the books to screen while the process has nobody to ask |
| Reading a certificate's expiry | Ten lines over `der`, which needs no other crate | `x509-parser` is one call, but brings a tree of crates for one field |
| What the gateway's unit may write | Its folder in `/etc`, but for the seed | Only `gateway.toml`. That is a bind mount of one file, which does not follow an editor's rename |
| Compose's network | The host's | A bridge needs TLS and tokens on every node's API, and TLS to PostgreSQL, before anything starts |
| Testing Compose without an engine | Compose resolves the file, and its services run as processes | Checking only its syntax would pass a wrong command or variable |
| Testing `cargo install` | The real command, at the lowest priority, beside the steps that compile | Sharing `target/` would hold its lock, and a Git source is compiled anew anyway |

`npm pack` was empty because nothing built `dist/`. Its `prepack` now installs the compiler and runs it.
