package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"lifeboat/check/client"
)

// An action runs a command, once its flags are parsed.
type action func(context.Context) error

type command struct {
	does    string
	declare func(*flag.FlagSet) action
}

var commands = map[string]command{
	"judge":  {"hold a record against every promise", judgeCommand},
	"phone":  {"write on one phone until signalled; arguments after -- go to `lifeboat phone run`", phoneCommand},
	"watch":  {"write and read at the URLs given, with $LIFEBOAT_TOKEN, until signalled", watchCommand},
	"disk":   {"record what a stopped server or phone has on its disk", diskCommand},
	"fault":  {"record a fault, described by the arguments", faultCommand},
	"calm":   {"wait while nothing is done to the site, and record the spell that the arguments describe", calmCommand},
	"settle": {"wait for one of the URLs given to be whole, and record the final history", settleCommand},
}

func main() {
	if len(os.Args) < 2 || commands[os.Args[1]].declare == nil {
		fmt.Fprintln(os.Stderr, "usage: check COMMAND [-help]")
		for _, name := range slices.Sorted(maps.Keys(commands)) {
			fmt.Fprintf(os.Stderr, "  %-7s %s\n", name, commands[name].does)
		}
		os.Exit(2)
	}
	if err := run(os.Args[1], os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "check:", err)
		os.Exit(1)
	}
}

func run(name string, args []string) error {
	flags := flag.NewFlagSet(name, flag.ExitOnError)
	do := commands[name].declare(flags)
	if err := flags.Parse(args); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return do(ctx)
}

func lifeboatFlag(flags *flag.FlagSet) func() client.Lifeboat {
	path := flags.String("lifeboat", "lifeboat", "the `binary` to check")
	return func() client.Lifeboat { return client.Lifeboat(*path) }
}

func seedFlag(flags *flag.FlagSet) *uint64 {
	return flags.Uint64("seed", 1, "what the writes and faults are drawn from")
}
