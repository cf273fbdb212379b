// Package state is the stored form of a sandbox's processes. Only package process understands it.
package state
