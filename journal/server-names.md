# A dialer checks its server's name

## Problem
A listener compared the name that a peer claimed with its certificate, but a dialer accepted any node or controller.
Lease grants, confirmations and Raft streams arrive on dialed connections. Tests put the certificate of another process
at each kind of address. Node to node, controller to node, controller to controller, etcd, client to controller and
client to node all accepted it.

## Decision
Every dial takes the expected identity and compares it with the common name, which has always been `ROLE:NAME`.
A cluster that the first release created ran with its certificates unchanged. Each HTTP client serves one identity, so a
pooled connection never carries a call for another. A relay takes the node's name from the request that it forwards.

Checking the host name was rejected: processes share hosts, and a removed node's certificate still lists its host.

etcd has one TLS configuration for all peers. `http.Transport.RegisterProtocol` routes its requests to one transport for
each controller. The name comes from the configuration, or from the membership while a changed `quorum_address` awaits
its replacement. etcd already dials inside its constructor, before its transports can be reached. Until the constructor
returns, `AllowedCNs` admits any configured controller and no other.
