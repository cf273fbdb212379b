package api

// LabelCachedStep names the sandbox that the snapshot of a build's step was taken of. Builds reuse it only while it has this label.
const LabelCachedStep = "forkyard.build.sandbox"

// LabelRun names the run that a sandbox or a snapshot belongs to.
const LabelRun = "run"

// LabelGraft marks the snapshots that forks with grafts start from. They expire after some minutes.
const LabelGraft = "forkyard.graft"

// LabelStarting marks a sandbox that a client is making of a compose file, under a key, until Compose.Up has first succeeded.
const LabelStarting = "forkyard.starting"

// TemporaryImages begins the names under which a client builds a compose file's images. It deletes them, or else the cluster does after a day.
const TemporaryImages = "compose/forkyard.temporary/"
