package main

import (
	"errors"

	"github.com/spf13/cobra"
)

// newFleetCommand tells those who used `lifeboat fleet` in 0.6.0 where it has gone.
func newFleetCommand() *cobra.Command {
	const moved = "fleet is now a program of its own, with the same flags. In the source folder, run `go build ./cmd/lifeboat-fleet`, " +
		"put it beside lifeboat, and write `lifeboat-fleet` in place of `lifeboat fleet`"
	return &cobra.Command{
		Use: "fleet", Long: moved, Hidden: true, DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error { return errors.New(moved) },
	}
}
