package main

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/lan"
	"lifeboat/internal/service/app/native"
	"lifeboat/internal/service/zones"
)

type phoneAppOptions struct {
	native.Config
	servers           urlList
	port, screensPort uint16
	shell             bool
	binder, budget    string
}

func newPhoneAppCommand() *cobra.Command {
	var o phoneAppOptions
	cmd := &cobra.Command{
		Use:   "app --data DIR",
		Short: "Run a phone with the app's screens, for a browser on this machine",
		Long: "Run a phone until it is signalled, and print the address of its screens. Open that in a browser on this machine,\n" +
			"and scan or paste a slip. No certificate is needed. The address has a secret in it, and is new at each start.\n" +
			"The phone goes on copying, and being a hub, with every screen closed.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	phoneDataFlag(cmd, &o.Dir)
	flags := cmd.Flags()
	flags.Var(&o.servers, "server", "an address to try as well as those that the phone knows; may be repeated")
	budgetFlag(cmd, &o.budget)
	flags.DurationVar(&o.SyncPeriod, "sync", phone.DefaultSyncPeriod, "how often to copy the site's recent changes while no screen is open")
	flags.BoolVar(&o.NoMDNS, "no-mdns", false, "do not use mDNS to find servers and phones, or to be found")
	flags.BoolVar(&o.Powered, "powered", false, "this device is always on, so other phones prefer it as a hub while there is no server")
	flags.Uint16Var(&o.port, "port", 0, "the `PORT` on which to listen for other phones, if it is free (default: the one that it had last, or any)")
	flags.Uint16Var(&o.screensPort, "screens-port", 0, "the loopback `PORT` of the screens (default: any)")
	flags.StringVar(&o.Zone, "zone", "", "the `NAME` of this device's time zone, which a site that has none takes")
	flags.BoolVar(&o.shell, "shell", false, "talk with a platform's shell on standard input and output, and sleep while the device is in a pocket")
	flags.StringVar(&o.binder, "bind-sockets", "", "the `ADDRESS` of a Unix socket at which the shell ties sockets to the Wi-Fi")
	// The browser tests tell stories of phones that cannot reach each other, and play them on both hosts.
	flags.BoolVar(&o.NoHub, "test-no-hub", false, "do not listen for other phones; only for a site on loopback")
	flags.Lookup("test-no-hub").Hidden = true
	return cmd
}

func (o phoneAppOptions) run(cmd *cobra.Command) (err error) {
	outliveReaders()
	if o.SyncPeriod <= 0 {
		return fmt.Errorf("--sync %v must be a time above zero, such as 5m", o.SyncPeriod)
	}
	if o.Budget, err = parseBudget(o.budget); err != nil {
		return err
	}
	// A platform may give an offset such as GMT+03:00. The engine ignores that, and the app must still start.
	if !o.shell && o.Zone != "" && zones.Name(o.Zone) == "" {
		return fmt.Errorf("--zone %.80q is not the name of a time zone, such as Africa/Nairobi", o.Zone)
	}
	o.Servers, o.Port, o.Version, o.Log = o.servers, int(o.port), versionText(), newLog(cmd)
	if o.binder != "" {
		lan.SetBinder(o.binder)
	}
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	if o.shell {
		if o.Shell, err = native.NewShell(cmd.InOrStdin(), cmd.OutOrStdout(), o.Log); err != nil {
			return err
		}
		go func() {
			o.Shell.Listen()
			stop()
		}()
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(o.screensPort)})
	if err != nil {
		return err
	}
	app, err := native.Open(o.Config)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	address, stopScreens := app.ServeScreens(listener)
	if o.shell {
		o.Shell.Show(address)
	} else {
		cmd.PrintErrln("Open this address in a browser on this machine. Keep it to yourself.")
		fmt.Fprintln(cmd.OutOrStdout(), address)
	}
	app.Run(ctx)
	return errors.Join(stopScreens(), app.Close())
}
