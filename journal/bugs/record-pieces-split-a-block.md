# Pieces from two sources could share a block

**Found by** an independent review of [the transfer in pieces](large-record-starts-again.md).

**How it showed.** Only in a package test: a joined record had a block with bytes of both sources. If one source has a placeholder there, the result is neither data nor a placeholder, so the reader would not list it for repair.

**Cause.** A piece had the size of the request, which is a share of the link's window and not a multiple of the block size.

**Fix.** A piece has whole blocks. The source has checked each, and the message's checksum covers the piece.

**Test.** `TestPiecesOfTwoSourcesDoNotShareABlock` fails without the fix.
