package api

// WarningTrailer carries the warnings of a resume that a call has caused, as Outcome.Warnings does for Resume.
// Each value is a URL's query, with a sandbox's id for its key.
const WarningTrailer = "Forkyard-Warning"
