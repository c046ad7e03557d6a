package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
	"lifeboat/internal/service/enrolment"
)

func newCarersCommand() *cobra.Command {
	return group("carers", "List, add and remove the people who sign in on phones",
		newListCarersCommand(),
		newAddCarersCommand("add", "Add carers, and print each one's name and PIN", false),
		newAddCarersCommand("new-pin", "Replace carers' PINs, and print the new ones", true),
		newRemoveCarersCommand(),
	)
}

func newListCarersCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "list --data DIR", Short: "Print the carers' names", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				names, err := c.Carers(ctx)
				for _, name := range names {
					fmt.Fprintln(cmd.OutOrStdout(), name)
				}
				return err
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}

func newAddCarersCommand(verb, short string, newPINs bool) *cobra.Command {
	return carerListCommand(verb, short, func(cmd *cobra.Command, c *control.Client, carers []enrolment.Carer) error {
		added, err := c.AddCarers(cmd.Context(), control.CarerRequest{Carers: carers, NewPINs: newPINs})
		if err != nil {
			return err
		}
		for _, carer := range added.Carers {
			fmt.Fprintf(cmd.OutOrStdout(), "%s\t%s\n", carer.Name, carer.PIN)
		}
		for _, name := range added.Unchanged {
			tell(cmd, "%s is a carer already, and keeps their PIN.", name)
		}
		if pending, err := c.AwaitSafe(cmd.Context()); err != nil || len(pending) > 0 {
			tell(cmd, pendingNotice)
		}
		return nil
	})
}

func newRemoveCarersCommand() *cobra.Command {
	return carerListCommand("remove", "End carers' PINs; their records stay", func(cmd *cobra.Command, c *control.Client, carers []enrolment.Carer) error {
		if err := enrolment.CheckCarers(carers); err != nil {
			return err
		}
		var names []string
		for _, carer := range carers {
			names = append(names, carer.Name)
		}
		return confirmAct(cmd, c, c.RemoveCarers(cmd.Context(), names), "Carers removed: %d.", len(names))
	})
}

// carerListCommand makes a command that takes carers as arguments, from a file, or both.
func carerListCommand(verb, short string, act func(*cobra.Command, *control.Client, []enrolment.Carer) error) *cobra.Command {
	var dir, file string
	cmd := &cobra.Command{
		Use: verb + " --data DIR [--file FILE] [NAME...]", Short: short,
		RunE: func(cmd *cobra.Command, names []string) error {
			carers, err := carersIn(cmd, file)
			if err != nil {
				return err
			}
			for _, name := range names {
				if err := enrolment.CheckBareName(name); err != nil && verb == "add" {
					return err
				}
				carers = append(carers, enrolment.Carer{Name: name})
			}
			return change(cmd, dir, func(_ context.Context, c *control.Client) error { return act(cmd, c, carers) })
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().StringVar(&file, "file", "", "a text or CSV `FILE` with a name on each line, and perhaps a PIN after it")
	return cmd
}

func carersIn(cmd *cobra.Command, file string) ([]enrolment.Carer, error) {
	if file == "" {
		return nil, nil
	}
	const longest = 4 << 20
	text, err := startOfFile(file, longest+1)
	switch {
	case err != nil:
		return nil, err
	case len(text) > longest:
		return nil, fmt.Errorf("%s is over 4 MiB, which is too long for a list of carers", file)
	}
	list, err := enrolment.ReadCarers(text)
	for _, note := range list.Notes {
		tell(cmd, "%s", note)
	}
	return list.Carers, err
}
