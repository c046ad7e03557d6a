package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/demo"
	"lifeboat/web"
)

const demoWelcome = `A demo site is running, with four phones and made-up patients. Each link makes your browser one more phone:

  %s
  %s

To try a transfusion, use the donation number G123498654321 H.
`

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run a site with made-up patients, to click around in and kill",
		Long:  "Run a site with made-up patients, for this machine's browser only. It is deleted when you stop it.",
		Args:  cobra.NoArgs,
		RunE:  runDemo,
	}
}

func runDemo(cmd *cobra.Command, _ []string) (err error) {
	if !web.Built() {
		return errors.New(web.NotBuilt)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	site, err := demo.Start(cmd.Context(), binary)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, site.Close()) }()
	out := cmd.OutOrStdout()
	if err := welcome(out, site); err != nil {
		return err
	}
	enter := enterKey(cmd.InOrStdin())
	for alive := true; err == nil; alive = !alive {
		select {
		case <-cmd.Context().Done():
			return nil
		case <-enter:
		}
		if alive {
			err = destroy(out, site)
		} else {
			err = replace(out, site)
		}
	}
	return err
}

func welcome(out io.Writer, site *demo.Site) error {
	first, err := site.Invite("browser-1", "localhost")
	second, secondErr := site.Invite("browser-2", "127.0.0.1")
	if err := errors.Join(err, secondErr); err != nil {
		return err
	}
	fmt.Fprintf(out, demoWelcome, first, second)
	return showConsole(out, site)
}

func destroy(out io.Writer, site *demo.Site) error {
	if err := site.Destroy(); err != nil {
		return err
	}
	_, err := fmt.Fprintln(out, "The server is dead, and its folder is gone. Write something, then press Enter to start a blank one.")
	return err
}

func replace(out io.Writer, site *demo.Site) error {
	if err := site.Replace(); err != nil {
		return err
	}
	fmt.Fprintln(out, "A blank server has been given the kit, and is rebuilding from the phones.")
	return showConsole(out, site)
}

func showConsole(out io.Writer, site *demo.Site) error {
	address, token, err := site.Console()
	if err == nil {
		_, err = fmt.Fprintf(out, "The console is at %s with the token %s\n\n"+
			"Press Enter to kill the server and delete its folder, or Ctrl-C to stop.\n", address, token)
	}
	return err
}

// enterKey signals each line of input.
func enterKey(in io.Reader) <-chan struct{} {
	pressed := make(chan struct{})
	go func() {
		for lines := bufio.NewScanner(in); lines.Scan(); {
			pressed <- struct{}{}
		}
	}()
	return pressed
}
