//! The log, the outputs, the vote journal and the indexes, over a replaceable disk.
