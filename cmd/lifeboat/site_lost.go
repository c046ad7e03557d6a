package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

const (
	cancelled     = "Cancelled. Nothing was revoked, and this machine is what it was."
	lossPollEvery = 250 * time.Millisecond
	// offerGoOnAfter is how long survivors have to connect before the operator is told how to go on without them.
	offerGoOnAfter = 10 * time.Second
)

// A lossGuide leads an operator through the steps of control.TakeLossStep.
type lossGuide struct {
	cmd    *cobra.Command
	client *control.Client
	kit    *kit.Kit
	typed  <-chan string // lines of standard input; it is closed at their end

	choice      control.LossStep
	yes, cancel bool
	repeats     bool // the choice is that of a recovery that has finished
}

func newSiteLostCommand() *cobra.Command {
	var cfg serverhost.Config
	var options serveOptions
	var g lossGuide
	cmd := &cobra.Command{
		Use:   "site-lost --data DIR --kit FILE",
		Short: "After a raid: make this machine the server, take in the survivors and revoke the rest",
		Long: "Make a mirror, another server or a blank machine the server of a site that was overrun. It asks when that was, and which\n" +
			"devices are safe. It revokes all the others together, and ends with what is known lost and which charts to check.\n" +
			"If no server is running on the folder, it runs one, and goes on serving afterwards. Run it again to go on after any stop.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if g.yes && (g.choice.At == "" || !cmd.Flags().Changed("survivors")) {
				return errors.New("--yes needs --at and --survivors; give --survivors '' if there is none")
			}
			if g.kit, err = kit.Load(options.kitPath); err != nil {
				return err
			}
			loss := folder.LoadSiteLoss(cfg.Dir)
			if g.repeats, err = g.choice.Repeats(loss, time.Now()); err != nil {
				return err
			}
			g.cmd, g.client, g.typed = cmd, control.NewClient(cfg.Dir), linesOf(cmd.InOrStdin())
			switch _, err := g.client.Role(cmd.Context()); {
			case !errors.Is(err, control.ErrNotRunning):
				return g.guide(cmd.Context())
			case !g.cancel:
				return g.serveAndGuide(&cfg, &options)
			case loss.Stage != folder.Choosing:
				return control.ErrNothingToCancel
			}
			return confirm(cmd, folder.SaveSiteLoss(cfg.Dir, loss.BeforeChoosing()), cancelled)
		},
	}
	serverDataFlag(cmd, &cfg.Dir)
	requiredFlag(cmd, &options.kitPath, "kit", "the site's kit `FILE`")
	flags := cmd.Flags()
	flags.StringVar(&g.choice.At, "at", "", "the earliest `TIME` at which a device may have been taken, such as 14:30 or '2027-03-01 14:30', in the site's zone")
	flags.StringSliceVar(&g.choice.Phones, "survivors", nil, "the `NAMES` of the phones that are safe, with commas between")
	flags.StringSliceVar(&g.choice.Servers, "keep-servers", nil, "the `NAMES` or keys of other servers that are safe, such as a mirror")
	flags.BoolVar(&g.yes, "yes", false, "ask nothing")
	flags.BoolVar(&g.choice.GoOn, "go-on", false, "do not wait for survivors that have not connected")
	flags.BoolVar(&g.cancel, "cancel", false, "before the survivors are named, make this machine what it was")
	launchFlags(cmd, &cfg, &options)
	_ = flags.MarkHidden("mirror") // the flag exists
	flags.Lookup("listen").Usage = "the `HOST:PORT` to listen on, if no server is running (default: as it last did, or :7443)"
	return cmd
}

func linesOf(input io.Reader) <-chan string {
	lines := make(chan string)
	go func() {
		defer close(lines)
		for scanner := bufio.NewScanner(input); scanner.Scan(); {
			lines <- strings.TrimSpace(scanner.Text())
		}
	}()
	return lines
}

// serveAndGuide runs a server whose door is shut from its first moment. Its log is held back until the questions are over.
func (g *lossGuide) serveAndGuide(cfg *serverhost.Config, options *serveOptions) error {
	outliveReaders()
	last, err := folder.LoadLaunch(cfg.Dir)
	if err != nil {
		return err
	}
	for name, values := range last {
		if !g.cmd.Flags().Changed(name) {
			for _, value := range values {
				err = cmp.Or(err, g.cmd.Flags().Set(name, value))
			}
		}
	}
	if cfg.Listen == "" {
		err = cmp.Or(err, g.cmd.Flags().Set("listen", ":7443"))
	}
	if err := cmp.Or(err, options.apply(g.cmd, cfg)); err != nil {
		return err
	}
	cfg.SiteLost = !g.repeats
	var showLog func()
	cfg.Log, showLog = quietLog(cfg.Log)
	ctx, stop := context.WithCancelCause(g.cmd.Context())
	defer stop(nil)
	go func() {
		if err := g.guide(ctx); err != nil {
			stop(err)
			return
		}
		tell(g.cmd, "\nThis machine is the server now. Leave this window open, and then set it to start at boot.")
		showLog()
	}()
	signalled := g.cmd.Context()
	g.cmd.SetContext(ctx)
	if err := serve(g.cmd, *cfg); err != nil || signalled.Err() != nil {
		return err
	}
	return context.Cause(ctx)
}

func (g *lossGuide) guide(ctx context.Context) error {
	state, err := g.await(ctx, func(control.SiteLoss) bool { return true })
	switch {
	case err != nil:
		return err
	case g.cancel:
		return confirm(g.cmd, g.takeBack(ctx), cancelled)
	case g.repeats:
		if err := g.choice.KeepsSurvivors(state); err != nil {
			return err
		}
		tell(g.cmd, "This server has taken a lost site's place already, and nothing more was revoked. After another raid, give --at with its date and time.")
		return g.report(ctx)
	case state.Stage != folder.Gathering:
		if err := cmp.Or(g.restartingStep(ctx, control.LossBegin), ctx.Err()); err != nil {
			return err
		}
		if err := g.choose(ctx); err != nil {
			return err
		}
	case g.choice.At != "" || g.choice.Phones != nil || g.choice.Servers != nil:
		if err := g.correct(ctx); err != nil {
			return err
		}
	}
	if err := g.finish(ctx); err != nil {
		return err
	}
	return g.report(ctx)
}

// takeBack cancels, and waits until the server has started again, so that the next command finds it.
func (g *lossGuide) takeBack(ctx context.Context) error {
	if err := g.restartingStep(ctx, control.LossCancel); err != nil {
		return err
	}
	_, err := g.await(ctx, func(state control.SiteLoss) bool { return state.Stage != folder.Choosing })
	return err
}

// restartingStep takes a step whose answer may be cut off.
func (g *lossGuide) restartingStep(ctx context.Context, step string) error {
	if _, err := g.client.Role(ctx); err != nil {
		return err
	}
	_, err := g.client.TakeLossStep(ctx, g.kit, control.LossStep{Step: step})
	if errors.Is(err, control.ErrNotRunning) {
		return nil
	}
	return err
}

// await asks until the state will do. The server may be starting meanwhile, but one that stays away is an error.
func (g *lossGuide) await(ctx context.Context, willDo func(control.SiteLoss) bool) (control.SiteLoss, error) {
	for answered := time.Now(); ; {
		state, err := g.client.SiteLoss(ctx)
		if err == nil {
			answered = time.Now()
		}
		if err == nil && willDo(state) || time.Since(answered) > time.Minute {
			return state, err
		}
		if !wake.After(ctx, lossPollEvery) {
			return state, ctx.Err()
		}
	}
}

var errNotConfirmed = errors.New("nothing was revoked; run the command again to go on, or with --cancel to make this machine what it was")

func (g *lossGuide) ask(ctx context.Context, format string, args ...any) (string, error) {
	tell(g.cmd, format, args...)
	select {
	case line, more := <-g.typed:
		if more {
			return line, nil
		}
	case <-ctx.Done():
	}
	return "", errNotConfirmed
}

func (g *lossGuide) choose(ctx context.Context) error {
	tell(g.cmd, "Open the app on every surviving phone, on this machine's network. If it says No server, give it this machine's address.")
	state, err := g.await(ctx, func(state control.SiteLoss) bool { return state.CanChoose })
	if err != nil {
		return err
	}
	tell(g.cmd, "This machine is at %s, and has the site's list of devices.", state.URL)
	var preview control.SiteLoss
	for given := g.choice; ; g.choice = given {
		if err := g.askChoice(ctx, state); err != nil {
			return err
		}
		g.choice.Step = control.LossPreview
		preview, err = g.client.TakeLossStep(ctx, g.kit, g.choice)
		if err != nil && (g.yes || ctx.Err() != nil) {
			return err
		} else if err != nil {
			tell(g.cmd, "%v.", err)
			given = control.LossStep{GoOn: given.GoOn}
			continue
		}
		break
	}
	return g.carryOut(ctx, preview)
}

// correct takes flags that are given again after the survivors have been named. Any that is left out stays as it was.
func (g *lossGuide) correct(ctx context.Context) error {
	state, err := g.await(ctx, func(state control.SiteLoss) bool { return state.CanChoose })
	if err != nil {
		return err
	}
	if g.choice.Phones == nil {
		g.choice.Phones = control.SafeNames(state.Phones)
	}
	if g.choice.Servers == nil {
		g.choice.Servers = control.SafeNames(state.Servers)
	}
	g.choice.Step = control.LossPreview
	preview, err := g.client.TakeLossStep(ctx, g.kit, g.choice)
	if err != nil || preview.RevokesNothing {
		return err
	}
	return g.carryOut(ctx, preview)
}

// carryOut makes the choice that has been previewed.
func (g *lossGuide) carryOut(ctx context.Context, preview control.SiteLoss) error {
	tell(g.cmd, "\n%s", joined(preview.Consequences, "\n"))
	if !g.yes && !preview.RevokesNothing {
		if answer, err := g.ask(ctx, "This cannot be undone. Type yes to go on."); err != nil || !strings.EqualFold(answer, "yes") {
			return errNotConfirmed
		}
	}
	g.choice.Step = control.LossChoose
	_, err := g.client.TakeLossStep(ctx, g.kit, g.choice)
	return err
}

// askChoice asks for whatever the flags have not given.
func (g *lossGuide) askChoice(ctx context.Context, state control.SiteLoss) (err error) {
	if g.yes {
		return nil
	}
	if g.choice.At == "" {
		const question = "\nWhat is the earliest time at which a device may have been taken? It is now %s in %s."
		if g.choice.At, err = g.ask(ctx, question, state.Now.Format("2006-01-02 15:04"), state.Zone); err != nil {
			return err
		}
	}
	if g.choice.Phones == nil {
		if g.choice.Phones, err = g.askSafe(ctx, "phones", func(state control.SiteLoss) []control.LossDevice { return state.Phones }); err != nil {
			return err
		}
	}
	if g.choice.Servers == nil && len(state.Servers) > 0 {
		g.choice.Servers, err = g.askSafe(ctx, "other servers", func(state control.SiteLoss) []control.LossDevice { return state.Servers })
	}
	return err
}

// askSafe lists some devices afresh until the operator names the safe ones. None is safe by default, since a thief's can call too.
func (g *lossGuide) askSafe(ctx context.Context, what string, of func(control.SiteLoss) []control.LossDevice) ([]string, error) {
	for {
		state, err := g.client.SiteLoss(ctx)
		if err != nil {
			return nil, err
		}
		calling, silent := []string{}, []string{}
		for _, device := range of(state) {
			if device.Calling {
				calling = append(calling, device.Name)
			} else {
				silent = append(silent, device.Name)
			}
		}
		const question = "\nThese %s are calling: %s\nThese are not: %s\n" +
			"Which are safe in your people's hands? Type their names with commas between, or calling, or none. Enter alone lists them again."
		answer, err := g.ask(ctx, question, what, cmp.Or(strings.Join(calling, ", "), "none"), cmp.Or(strings.Join(silent, ", "), "none"))
		if err != nil {
			return nil, err
		} else if answer != "" {
			return namesIn(answer, calling), nil
		}
	}
}

func namesIn(answer string, calling []string) []string {
	names := []string{}
	for name := range strings.SplitSeq(answer, ",") {
		switch name = strings.TrimSpace(name); strings.ToLower(name) {
		case "calling":
			names = append(names, calling...)
		case "none", "":
		default:
			names = append(names, name)
		}
	}
	return names
}

func (g *lossGuide) finish(ctx context.Context) error {
	step := control.LossStep{Step: control.LossFinish, GoOn: g.choice.GoOn}
	for began, said := time.Now(), verbatim(""); ; {
		state, err := g.client.TakeLossStep(ctx, g.kit, step)
		if err != nil || state.Stage == folder.Recovered {
			return err
		}
		news, offered := sprint("%s", state.Waiting), len(state.Absent) > 0 && time.Since(began) > offerGoOnAfter
		if offered {
			news += sprint(" They are: %s.\nType go to go on without them, or run this again with --go-on.", strings.Join(state.Absent, ", "))
		}
		if news != said {
			tell(g.cmd, "%s", news)
			said = news
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case line, more := <-g.typed:
			if step.GoOn = step.GoOn || strings.EqualFold(line, "go"); !more {
				g.typed = nil
			}
		case <-time.After(lossPollEvery):
		}
	}
}

func (g *lossGuide) report(ctx context.Context) error {
	report, err := g.client.LossReport(ctx)
	if err != nil {
		return err
	}
	t := newTable(g.cmd.OutOrStdout())
	t.row("%s was lost at %s.\n%s", report.Site, report.Seized.Format("2006-01-02 15:04 MST"), joined(report.Done, "\n"))
	t.row("\nWhat is lost\n  %s", joined(report.Lost, "\n  "))
	t.row("\nWhat to do next\n  %s", joined(report.Next, "\n  "))
	t.row("\nCharts to check: %d", len(report.Charts))
	for _, c := range report.Charts { // what phones wrote is quoted, so that it cannot pass for the terminal's own controls
		t.row("  %q\t%q\tward %q\tbed %q\t%s", c.Key, c.Name, c.Ward, c.Bed, c.Why)
	}
	return t.Flush()
}
