package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/boot"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

const (
	// findWithin is how long the site's server has to answer a new standby, and tryWithin to find it ready after that.
	findWithin = 15 * time.Second
	tryWithin  = 5 * time.Second
)

type standbyOptions struct {
	dir, kitPath, url string
	peers             urlList
	atBoot            bool
}

func newStandbyCommand() *cobra.Command {
	var o standbyOptions
	cmd := &cobra.Command{
		Use:   "standby --data DIR --kit FILE --url URL",
		Short: "Prepare this machine to replace the server as soon as it is switched on",
		Long: "Prepare a blank folder as a standby, while the site's server is running. It gets a key of its own, and phones learn its address.\n" +
			"A later `lifeboat serve --data DIR` needs no kit. It takes no records while phones can reach the site's server.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	serverDataFlag(cmd, &o.dir)
	requiredFlag(cmd, &o.kitPath, "kit", "the site's kit `FILE`")
	requiredFlag(cmd, &o.url, "url", "the `URL` that this machine will always have, as https://HOST:PORT")
	cmd.Flags().Var(&o.peers, "peer", "the address of the site's server (default: look for it on the local network)")
	cmd.Flags().BoolVar(&o.atBoot, "at-boot", false, "also have it start whenever this machine does, which needs an administrator")
	return cmd
}

func (o standbyOptions) run(cmd *cobra.Command) error {
	address, err := link.CleanURL(o.url)
	if err != nil {
		return fmt.Errorf("--url: %w", err)
	}
	k, err := kit.Load(o.kitPath)
	if err != nil {
		return err
	}
	if err := folder.MakeStandby(o.dir, k, folder.Standby{URL: address, Peers: o.peers}); err != nil {
		return err
	}
	status, err := tryStandby(cmd.Context(), o.dir, address)
	if err != nil {
		return err
	}
	switch status.State {
	case server.StandbyReady:
	case server.StandbyPending, server.StandbyUntried, server.StandbyUnlocked, server.StandbyFull:
		tell(cmd, "Warning: %s", status.Advice)
	case serverhost.StandbyAlone:
		return fmt.Errorf("no server of %q answered, so no phone knows this standby, and its key is still on its disk; start the server, or name it with --peer, and run this again", k.Name)
	default:
		return errors.New(status.Advice)
	}
	next := "It will not start by itself until you run `lifeboat boot install` on that folder."
	if o.atBoot {
		if err := boot.Install(boot.Server{Dir: o.dir}); err != nil {
			return fmt.Errorf("the standby is prepared, but will not start by itself: %w", err)
		}
		next = "It starts with this machine. Restart that once, see that the server's console has it switched on, then put it away."
	}
	return confirm(cmd, nil, "Prepared a standby of %s at %s.\n%s", k.Name, address, next)
}

// tryStandby runs a standby until the site's server has judged it, or has had time to.
func tryStandby(ctx context.Context, dir, address string) (status serverhost.Standby, err error) {
	// The address may be that of a server which callers still poll, and to them a 404 would mean that a chart has no record.
	refuse := reply.Handler(func(http.ResponseWriter, *http.Request) error {
		return reply.Errorf(http.StatusServiceUnavailable, "%w, and is being prepared", serverhost.ErrStandby)
	})
	host, err := serverhost.Open(serverhost.Config{
		Dir: dir, Listen: listenFor(address), URLs: []string{address}, MDNS: true, Trial: true,
		Mount: func(*serverhost.Host) http.Handler { return refuse },
	})
	if err != nil {
		return status, err
	}
	running, stop := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() { ended <- host.Run(running) }()
	status.State = serverhost.StandbyAlone
	const step = 50 * time.Millisecond
	// It counts steps, so that a pause of this machine does not use up the time.
	for left := findWithin; status.State != server.StandbyReady && left > 0 && wake.After(ctx, step); left -= step {
		now := host.Role().Standby
		if now == nil || now.State == serverhost.StandbyAlone {
			continue
		}
		if status.State == serverhost.StandbyAlone {
			left = tryWithin
		}
		status = *now
	}
	stop()
	return status, errors.Join(<-ended, ctx.Err())
}

// listenOf is where a server listens: where it was told to, or else on the port that a standby was prepared with.
func listenOf(dir, given string) (string, error) {
	if given != "" {
		return given, nil
	}
	if standby := folder.LoadStandby(dir); standby != nil {
		return listenFor(standby.URL), nil
	}
	return "", errors.New(`required flag "listen" not set: give HOST:PORT, or :7443 for every interface`)
}

// listenFor is every interface, since a machine may start before it has its address. Loopback stays loopback.
func listenFor(address string) string {
	u, err := url.Parse(address)
	switch {
	case err != nil || u.Host == "":
		return ":7443"
	case u.Port() == "":
		u.Host += ":443"
	}
	if net.ParseIP(u.Hostname()).IsLoopback() || u.Hostname() == "localhost" {
		return u.Host
	}
	return ":" + u.Port()
}
