# A shared attachment of an earlier release lets a closed client overwrite its successor

**Found by** an independent test of the attachments: 6 of 6 rounds, with an `attach --shared` of a044907 and upgraded nodes.

**Cause.** That proxy sends a closed client's writes on its own open connection, and says nothing about their clients.

**Outcome.** A node cannot distinguish them from a live client's writes. Running beside a044907 is no longer supported.
