package main

import (
	"cmp"
	"runtime/debug"
)

// version is set in a release, with -ldflags "-X main.version=…".
var version string

// versionText is the release's version, or else the one that Go worked out from the checkout.
func versionText() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		return cmp.Or(version, build.Main.Version)
	}
	return cmp.Or(version, "unknown")
}
