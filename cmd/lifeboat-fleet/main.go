// Command lifeboat-fleet drills many sites at once, across many machines. docs/internals/testing.md is its manual.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process
	root := &cobra.Command{
		Use:           "lifeboat-fleet",
		Short:         "Drill many sites at once, across many machines",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newShareCommand(), newMergeCommand())
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "lifeboat-fleet:", err)
		os.Exit(1)
	}
}
