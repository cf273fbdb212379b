// Package image turns container images into snapshots.
//
// A client reads an image as one tar of a root file system (Open, Base), and a
// host turns that tar into a snapshot's file tree (Import). Import builds the
// tree in memory and never touches the host's files, so no name or link in an
// archive can lead anywhere but into the image itself.
package image
