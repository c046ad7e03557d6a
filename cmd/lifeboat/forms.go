package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"lifeboat/internal/clinic/questionnaire"
	"lifeboat/internal/service/control"
)

func newFormsCommand() *cobra.Command {
	var dir, retire string
	cmd := &cobra.Command{
		Use:   "forms --data DIR [FILE | --retire ID]",
		Short: "Show the site's forms, or add or replace some from a file of FHIR Questionnaires",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch retiring := cmd.Flags().Changed("retire"); {
			case retiring && len(args) > 0:
				return errors.New("give a file or --retire, and not both")
			case retiring:
				return changeForms(cmd, dir, func(ctx context.Context, c *control.Client) ([]questionnaire.Questionnaire, error) {
					return c.RetireForm(ctx, retire)
				})
			case len(args) > 0:
				return loadForms(cmd, dir, args[0])
			}
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				forms, err := c.Forms(ctx)
				return confirm(cmd, err, "%s", verbatim(questionnaire.Bundle(forms)))
			})
		},
	}
	cmd.Flags().StringVar(&retire, "retire", "", "have phones no longer offer the form with this `ID`; its answers stay")
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}

func loadForms(cmd *cobra.Command, dir, name string) error {
	file, err := startOfFile(name, questionnaire.LargestFile+1)
	if err != nil {
		return err
	}
	forms, err := questionnaire.Parse(file)
	if err != nil {
		return err
	}
	return changeForms(cmd, dir, func(ctx context.Context, c *control.Client) ([]questionnaire.Questionnaire, error) {
		return c.LoadForms(ctx, forms)
	})
}

// changeForms makes a change, and says what became of each form.
func changeForms(cmd *cobra.Command, dir string, act func(context.Context, *control.Client) ([]questionnaire.Questionnaire, error)) error {
	return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
		changed, err := act(ctx, c)
		var lines []string
		for _, form := range changed {
			if form.Status == questionnaire.Retired {
				lines = append(lines, fmt.Sprintf("The site no longer offers %q (%s).", form.Title, form.ID))
			} else {
				lines = append(lines, fmt.Sprintf("The site now uses version %s of %q (%s).", form.Version, form.Title, form.ID))
			}
		}
		if len(lines) == 0 {
			lines = []string{"The site's forms were like that already."}
		}
		return confirmAct(cmd, c, err, "%s", joined(lines, "\n"))
	})
}
