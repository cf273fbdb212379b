package api

// LabelCachedStep names the sandbox that the snapshot of a build's step was taken of. Builds reuse it only while it has this label.
const LabelCachedStep = "forkyard.build.sandbox"
