# R acknowledgements from R servers

## Problem

With node 2's address forwarded to node 1, node 1 acknowledged each append twice, and puts had two
copies. Three nodes of one machine with three rack labels held all replicas. Health was `ok` in both.

## The peer's identity

| Option | Assessment |
|---|---|
| A node id in each reply that is counted | Paxos did this. A dozen other exchanges did not, and the next one would forget too. |
| A key for each node | It would also stop a malicious node, which the fault model excludes, and needs a new way to deploy keys. |
| The expected server's name in the handshake | Chosen. The PSK binder authenticates it, and it costs nothing per request. |

A bare address means "any monitor", and a storage node refuses it, so a call that omits the id fails in
its first test. Connections are indexed by id and address, since two nodes can have one address.

The first version refused every named connection: OpenSSL also runs the server name callback on the
client. The simulator passed, and only the test with real sockets found it.

## One host, one rack

Ignoring the rack in the host's key was rejected. Hosts would no longer nest in racks, so one node's
failure could change two members of a replica set, and monitors replay 0.1's commands with the placement
function. Registration keeps the labels consistent instead. It refuses a node if another process runs on
its host in another rack, and otherwise moves the whole host, which also covers concurrent registrations.

Health now reports a pool with more replicas than racks. That failed about 1% of simulator seeds, in
which a fault destroys a whole rack; 200 seeds before the change had not included one.
