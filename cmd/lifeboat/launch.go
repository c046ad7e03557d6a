package main

import (
	"maps"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/storage/folder"
)

// launchFlags adds the flags that say how a server runs, and so must hold again at every boot.
func launchFlags(cmd *cobra.Command, cfg *serverhost.Config, options *serveOptions) {
	flags := cmd.Flags()
	flags.Var((*nonEmpty)(&cfg.Listen), "listen", "the `HOST:PORT` to listen on; :7443 is every interface (required, but for a standby)")
	flags.Var((*urlList)(&cfg.URLs), "url", "the address that phones are given, as https://HOST:PORT (default: from --listen)")
	flags.Var((*urlList)(&cfg.Peers), "peer", "the address of another server of the site; may be repeated")
	flags.BoolVar(&cfg.Mirror, "mirror", false, "only copy the leader, and never take over; for a place that phones cannot reach")
	flags.StringVar(&cfg.Copy, "copy", "", "keep an encrypted copy in `DIR`, a folder on a USB stick; a replacement reads it first")
	flags.BoolVar(&options.noMDNS, "no-mdns", false, "do not announce the server on the local network")
	flags.BoolVar(&cfg.CallPhones, "call-phones", false, "at a new address, call each address of this subnet, for a router that passes no multicast")
	flags.BoolVar(&options.logJSON, "log-json", false, "log as JSON lines")
}

// launchOf is those of the launch flags that a command was given.
func launchOf(cmd *cobra.Command, cfg *serverhost.Config) folder.Launch {
	stick := cfg.Copy
	if whole, err := filepath.Abs(stick); err == nil && stick != "" {
		stick = whole
	}
	launch := folder.Launch{"listen": {cfg.Listen}, "url": cfg.URLs, "peer": cfg.Peers, "copy": {stick}}
	for _, name := range []string{"mirror", "no-mdns", "call-phones", "log-json"} {
		launch[name] = []string{cmd.Flag(name).Value.String()}
	}
	maps.DeleteFunc(launch, func(name string, _ []string) bool { return !cmd.Flags().Changed(name) })
	return launch
}

// argumentsOf writes a launch as a command line.
func argumentsOf(launch folder.Launch) (arguments []string) {
	for _, name := range slices.Sorted(maps.Keys(launch)) {
		for _, value := range launch[name] {
			arguments = append(arguments, "--"+name+"="+value)
		}
	}
	return arguments
}
