package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/docs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/api"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/web"
)

// serverGCPercent lets the heap reach 1.7 times what is live, while it is small. Then bound.Frugal holds it back.
const serverGCPercent = 70

// summariseEvery is how often the summaries of charts are brought up to date and saved.
const summariseEvery = 15 * time.Second

type serveOptions struct {
	kitPath string
	noMDNS  bool
	logJSON bool
	setup   bool
}

// newServeCommand returns the command. It fills in cfg from its flags, and keeps what else cfg has been given.
func newServeCommand(cfg *serverhost.Config) *cobra.Command {
	var options serveOptions
	cmd := &cobra.Command{
		Use:   "serve --data DIR --listen HOST:PORT",
		Short: "Run a server, or replace one that is lost",
		Long: "Run a server. On an empty folder, --kit makes a replacement, which rebuilds from the phones.\n" +
			"A server that finds another one stamping becomes its spare, and takes over if it goes silent.",
		Args: func(cmd *cobra.Command, args []string) (err error) {
			cfg.Listen, err = listenOf(cfg.Dir, cfg.Listen)
			return cmp.Or(cobra.NoArgs(cmd, args), cmd.ValidateRequiredFlags(), err)
		},
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveReaders()
			if err := options.apply(cmd, cfg); err != nil {
				return err
			}
			if options.setup {
				if err := firstRun(cmd, cfg); err != nil || cmd.Context().Err() != nil {
					return err
				}
			}
			debug.SetGCPercent(serverGCPercent)
			defer bound.Frugal()()
			return serve(cmd, *cfg)
		},
	}
	serverDataFlag(cmd, &cfg.Dir)
	launchFlags(cmd, cfg, &options)
	flags := cmd.Flags()
	flags.StringVar(&options.kitPath, "kit", "", "the site's kit `FILE`, to make a replacement or a spare of an empty folder")
	flags.BoolVar(&options.setup, "setup", false, "on an empty folder, have someone start a site or give the kit in a browser")
	return cmd
}

func (o serveOptions) apply(cmd *cobra.Command, cfg *serverhost.Config) (err error) {
	if _, _, err := net.SplitHostPort(cfg.Listen); err != nil {
		return fmt.Errorf("--listen %q must be HOST:PORT, or only :PORT for every interface, such as :7443", cfg.Listen)
	}
	cfg.MDNS = !o.noMDNS
	cfg.Card = docs.Card
	cfg.Machine, _ = os.Hostname() // without it, the server goes by its key
	cfg.Release = versionText()
	cfg.Server.Essential = record.EssentialKinds
	cfg.Server.Care, cfg.Server.Topics = cases.Care(), topics.Of
	cfg.Log = newLog(cmd)
	if o.logJSON {
		cfg.Log = newOutlet(cmd.ErrOrStderr()).NewLog(func(w io.Writer) slog.Handler { return slog.NewJSONHandler(w, nil) })
	}
	if o.kitPath != "" {
		cfg.Kit, err = kit.Load(o.kitPath)
	}
	return err
}

// serve runs a server, and starts it again on the same port whenever it takes up a new kit.
func serve(cmd *cobra.Command, cfg serverhost.Config) error {
	cfg.Workers = tuneRuntime()
	launch := launchOf(cmd, &cfg)
	started := func(host *serverhost.Host) {
		if err := folder.SaveLaunch(cfg.Dir, launch); err != nil {
			cfg.Log.Warn("`boot install` will not know this server's flags, and must be given them", "error", err)
		}
		fmt.Fprintln(newOutlet(cmd.OutOrStdout()), host.URL())
	}
	for {
		var host *serverhost.Host
		err := serveOnce(cmd.Context(), cfg, func(opened *serverhost.Host) {
			host = opened
			started(host)
		})
		next, again := errors.AsType[serverhost.NewKit](err)
		if !again {
			return err
		}
		cfg.Log.Info(next.Error())
		cfg.Kit, cfg.SiteLost = next.Kit, false
		cfg.Listen, cfg.URLs = host.Address(), host.NamedURLs()
		started = func(*serverhost.Host) {}
	}
}

func serveOnce(ctx context.Context, cfg serverhost.Config, started func(*serverhost.Host)) error {
	var summarising sync.WaitGroup
	defer summarising.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var index *cases.Index
	cfg.Mount = func(host *serverhost.Host) http.Handler {
		index = cases.NewIndex(host, host.Summaries, cfg.Log)
		return mount(ctx, host, index, cfg.Log)
	}
	host, err := serverhost.Open(cfg)
	if errors.Is(err, folder.ErrNoSite) {
		return fmt.Errorf("%w: give --kit FILE to replace a lost server, or run `lifeboat init` to make a new site", err)
	} else if err != nil {
		return err
	}
	endpoint, err := control.Listen(cfg.Dir, host, index)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	endpoint.ServeCharts(api.Charts(host, index, cfg.Log))
	if err := endpoint.Publish(); err != nil {
		cfg.Log.Error("commands such as status cannot reach this server until its disk has room", "error", err)
		go republish(ctx, endpoint)
	}
	site := host.Identity()
	cfg.Log.Info("listening", "site", site.SiteName, "code", kit.Code(site.Site), "address", host.Address(), "url", host.URL())
	if !web.Built() {
		cfg.Log.Warn(web.NotBuilt)
	}
	started(host)
	summarising.Go(func() { index.KeepUp(ctx, summariseEvery) })
	return host.Run(ctx)
}

func republish(ctx context.Context, endpoint *control.Endpoint) {
	for wake.After(ctx, time.Second) {
		if endpoint.Publish() == nil {
			return
		}
	}
}

// mount serves the API, the console, and the phone app, which holds its updates back during a rebuild.
func mount(ctx context.Context, host *serverhost.Host, index *cases.Index, log *slog.Logger) http.Handler {
	mux := http.NewServeMux()
	api.Mount(ctx, mux, host, index, log)
	rebuilding := func(ctx context.Context) (rebuilding bool) {
		err := host.Peek(ctx, func(s *server.Server) { rebuilding = s.Status().State == server.Rebuilding })
		return err == nil && rebuilding
	}
	mux.Handle("/", web.NewApp(web.Config{Server: host.Identity, Version: versionText(), Rebuilding: rebuilding}))
	return mux
}

// tuneRuntime returns how many workers to run, and leaves threads over for the links and the commit,
// which would otherwise wait for a busy worker to be preempted.
func tuneRuntime() (workers int) {
	workers = runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(workers + 2)
	return workers
}
