package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"lifeboat/internal/host/boot"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/setup"
	"lifeboat/internal/storage/folder"
	"lifeboat/web/console"
)

const setupAdvice = `This server is blank. To start a new site, replace a dead server or make a standby:

  1. Open  %s  in a browser. Go past its warning about the certificate.
  2. Give it this code:  %s
`

// firstRun lets someone at the console make a server of a blank folder. It does nothing to any other folder.
func firstRun(cmd *cobra.Command, cfg *serverhost.Config) error {
	if cfg.Kit != nil || folder.CheckUnused(cfg.Dir) != nil {
		return nil
	}
	if err := folder.CheckWritable(cfg.Dir); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return fmt.Errorf("%w; if Lifeboat has already started on this machine, use that one's address and code", err)
	}
	cfg.Listen = listener.Addr().String() // the server takes the same port, even if the system chose it
	url := serverhost.DefaultURL(listener.Addr().(*net.TCPAddr))
	if len(cfg.URLs) > 0 {
		url = cfg.URLs[0]
	}
	first := setup.New(cfg.Dir)
	first.URL = url
	first.AtBoot = func() error { return boot.Ensure(boot.Server{Dir: cfg.Dir, Flags: argumentsOf(launchOf(cmd, cfg))}) }
	tell(cmd, setupAdvice, url+console.Path, first.Code)
	if err := first.Serve(cmd.Context(), listener); err != nil || cmd.Context().Err() != nil {
		return err
	}
	cfg.Kit = first.Kit // it opens other servers' private copies on the stick
	return nil
}
