# Docker's published ports, builds and further options

## The problem
SWE-ReX, on which SWE-agent runs, starts a container with `docker run -p PORT:8000`, and talks to `127.0.0.1:PORT`. With SWE-agent's default settings it first runs `docker build -q -`. We refused both.

## Ports
| Option | |
|---|---|
| The gateway listens | The client connects to its own loopback, and a gateway is elsewhere. |
| A local process watches for containers with ports | A start could not fail for a port that is taken, and would be answered before the port is open. |
| **A local proxy of Docker's API** | Chosen. It binds the ports before it passes a start on, and closes them when a `wait` of its own returns. The gateway only records them, and refuses them without the proxy's header. |

Go's `ReverseProxy` serves all but the connections that leave HTTP. For those it would end with a FIN where the gateway sent a reset, so a fault would look like a whole output. It could also deliver output together with the
headers, which docker-py drops ([docker-api.md](docker-api.md)). So the proxy ends those connections with the gateway's own code. That is also why it listens on TCP: a Unix socket has no reset.

The first version hung `docker run --rm` when a port was taken. After a failed start the CLI waits for the container's removal, which the gateway knew nothing of.

The default address is the loopback and not Docker's 0.0.0.0, because what listens there is untrusted code.

## `--tmpfs`
A real tmpfs is a second file system, whose files a capture would have to keep by their paths, with all that it does for the disk. We bind a directory of the disk over itself instead, with the mount's flags, as for `/dev/shm`.
Its files keep their paths and their device, so captures need no change. It is emptied at the container's start, by removing the image's files. So a commit would lack those, and is refused.

It differs from Docker's in that `size` is no limit, and that its files are not memory. If a program renames a directory above it, the mount is gone after the next restore.

## `--ulimit`
A restore must set each process's limits again, on any host, and root of a user namespace cannot raise a hard limit. So only values that every host grants are accepted.

## What was run
SWE-ReX 1.4.0's `DockerDeployment`, unchanged, with a shell's state kept across a pause. Its server was copied into the image, since the test has no network. SWE-agent itself was not run,
and neither was its own Dockerfile, which compiles Python from a download.
