# Bug 73: a stream outlived the start of tokens, and a restart opened the API

## How it showed

A stream that was opened before the first token went on for good. A node whose last token had been revoked was open on loopback after its next start.

## The cause

A stream asked only whether its client was revoked, and had none. That tokens were required was kept in memory alone.

## The mend

A stream ends once its request would be refused. A node that requires tokens makes the file `tokens` in its data folder, and requires them for as long as that
exists. With no client listed, it warns and names the file. A setting was the other choice, but protects only those who think of it.

## The tests

`a_stream_without_a_token_ends_once_the_node_needs_tokens` and `a_node_whose_last_token_was_revoked_still_needs_one_after_a_restart`.
The second fails if the file is not read.

## What it cost

Opening an API on purpose takes one more step. A node that loses its folder while it lists no client starts open on loopback, as a new one does.
