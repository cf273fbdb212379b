# A million sandboxes on three etcd members

**The question,** written before the machines were borrowed. Do three real etcd members carry a million paper sandboxes and 30,000 calls a second under TLS, and lose their leader at the peak?

One machine cannot say. Its etcd has one member, so no commit crosses a network and there is no election. And 1,000 paper hosts, the gateway and the driver leave etcd no core of its own.

**It holds if** every answer is right, no term runs out, 30,000 calls a second keep their pace beside 3,000 rollouts a second, and a pause and a resume finish across the loss of a leader.
