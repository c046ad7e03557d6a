package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/discovery"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/nearby"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/phonehost/lines"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/service/app/native"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store/diskstore"
)

const (
	leastBudget = 100_000
	// lastFlush is how long a signalled phone waits for its disk to take the last lines that it read.
	lastFlush = 5 * time.Second
)

// errRetired ends a run whose store is to be deleted.
var errRetired = errors.New("the phone has retired")

type phoneRunOptions struct {
	dir     string
	servers urlList
	budget  string
	period  time.Duration
	noMDNS  bool
	keepAll bool
	powered bool
	port    uint16
	dismiss []string
	carer   string
}

func newPhoneRunCommand() *cobra.Command {
	var o phoneRunOptions
	cmd := &cobra.Command{
		Use:   "run --data DIR",
		Short: "Run a phone, taking writes from standard input",
		Long: "Run a phone until it is signalled. Each line of standard input is a write, such as\n\n" +
			`  {"type":"patient","key":"P-104","kind":"drug_dose","body":{"drug":"ketamine","dose":"20 mg"}}` + "\n\n" +
			"A line of JSON is printed as each write becomes local, stamped and safe, or is refused.\n" +
			"While there is no server, phones copy each other's writes, and one that three phones hold is printed as copied.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	phoneDataFlag(cmd, &o.dir)
	flags := cmd.Flags()
	flags.Var(&o.servers, "server", "an address to try as well as those that the phone knows; may be repeated")
	budgetFlag(cmd, &o.budget)
	flags.BoolVar(&o.keepAll, "keep-all", false, "keep the whole history readable, as far as the budget allows, for a phone that is locked away")
	flags.DurationVar(&o.period, "sync", 5*time.Minute, "how often to copy the site's recent changes")
	flags.StringArrayVar(&o.dismiss, "dismiss", nil, "the `ID` of a refused write that has been dealt with, and may be erased when the phone retires; may be repeated")
	flags.StringVar(&o.carer, "carer", "", "sign in as the carer of this `NAME`, whose PIN is in the variable "+pinVariable)
	flags.BoolVar(&o.noMDNS, "no-mdns", false, "do not use mDNS to find servers and phones, or to be found")
	flags.BoolVar(&o.powered, "powered", false, "this device is always on, so other phones prefer it as a hub while there is no server")
	flags.Uint16Var(&o.port, "port", 0, "the `PORT` on which to listen for other phones, if it is free (default: the one that it had last, or any)")
	return cmd
}

func budgetFlag(cmd *cobra.Command, budget *string) {
	cmd.Flags().StringVar(budget, "budget", "", "the `SIZE` that the phone may take on disk; writes that are not yet safe are kept regardless "+
		"(default: half of the free storage, from 64MB to 1GB)")
}

// parseBudget gives zero if none was set.
func parseBudget(text string) (int64, error) {
	budget, err := humanize.ParseBytes(cmp.Or(text, "0"))
	if text != "" && (err != nil || budget < leastBudget || budget > 1<<50) {
		return 0, fmt.Errorf("--budget %q must be a size of 100kB or more, such as 64MB", text)
	}
	return int64(budget), nil
}

func (o phoneRunOptions) config() (phone.Config, error) {
	budget, err := parseBudget(o.budget)
	switch {
	case err != nil:
		return phone.Config{}, err
	case o.period <= 0:
		return phone.Config{}, fmt.Errorf("--sync %v must be a time above zero, such as 5m", o.period)
	}
	return phone.Config{
		Budget: budget, SyncPeriod: o.period, SyncJitter: o.period / 10, Random: rand.Reader,
		Recalls: clinic.RelatedKinds, Ties: clinic.TyingKinds,
		KeepAll: o.keepAll,
	}, nil
}

func (o phoneRunOptions) run(cmd *cobra.Command) (err error) {
	outliveReaders()
	cfg, err := o.config()
	if err != nil {
		return err
	}
	notEnrolled := fmt.Errorf("%s holds no enrolled phone; run `lifeboat phone join` first", o.dir)
	if !folder.IsPhone(o.dir) && !folder.IsServer(o.dir) {
		return notEnrolled
	}
	st, err := folder.OpenPhone(o.dir, diskstore.Options{Budget: cfg.Budget, Revertible: phone.Revertible, Vital: phone.Vital, Spillable: phone.Spillable})
	if err != nil {
		return err
	}
	defer func() {
		if closed := st.Close(); errors.Is(err, errRetired) {
			if err = native.Erase(o.dir, newLog(cmd)); err == nil {
				cmd.PrintErrln("This phone has been retired, and has erased itself.") // standard output has only JSON lines
			}
		} else {
			err = errors.Join(err, closed)
		}
	}()
	if o.budget == "" {
		cfg.Budget = st.FollowSpace(o.dir, phone.BudgetFor)
		cfg.LeastBudget = phone.DefaultBudget
	}
	cfg.CopiedWhileRunning = folder.CopiedWhileRunning(o.dir)
	engine, err := phonehost.OpenEngine(st, cfg)
	switch {
	case errors.Is(err, phone.ErrNotEnrolled) && phone.LostIdentity(st):
		return fmt.Errorf("%s is damaged, and has lost its identity. Keep it: `lifeboat phone export` saves its writes, for `lifeboat import`. "+
			"Then join again in an empty folder", o.dir)
	case errors.Is(err, phone.ErrNotEnrolled) || err == nil && !engine.Status().Enrolled:
		return notEnrolled
	case err != nil:
		return err
	}
	if err := settleRefused(engine, o.dismiss, newLog(cmd)); err != nil {
		return err
	}
	if err := signIn(engine, o.carer); err != nil {
		return err
	}
	defer folder.NoteRunning(o.dir)()
	return o.host(cmd, engine, st)
}

// host feeds the engine from standard input until the command is signalled, or the phone has retired.
func (o phoneRunOptions) host(cmd *cobra.Command, engine *phone.Phone, st *folder.Store) error {
	log := newLog(cmd)
	desk := lines.NewDesk(cmd.OutOrStdout(), log)
	desk.Refers = clinic.Care{}.Refers
	others := &nearby.Network{
		Site: engine.Status().Site, Key: engine.Key(), Powered: o.powered, NoMDNS: o.noMDNS, Log: log,
		Port: cmp.Or(int(o.port), folder.PhonePort(o.dir)), OnPort: func(port int) { folder.NotePhonePort(o.dir, port) },
	}
	host := phonehost.Start(engine, phonehost.Config{
		Store: st, Dial: link.Dialer{}.Dial, Addresses: o.servers, Discover: o.discover(engine),
		DialPeer: others.Dial, FindPeers: others.Find, Topics: topics.Of, Report: desk.Report, Log: log,
		Reserve: folder.ReserveIn(o.dir),
	})
	defer host.Close()
	defer host.Leave()
	defer others.Serve(host)()
	go func() {
		if err := desk.Feed(cmd.Context(), cmd.InOrStdin(), host); err != nil {
			log.Error("cannot read standard input; the phone runs on", "error", err)
		}
	}()
	weighed := time.Now()
	for !host.Needs().Retired && wake.After(cmd.Context(), time.Second) {
		if o.budget == "" && time.Since(weighed) >= phone.WeighStorageEvery {
			weighed = time.Now()
			budget := st.FollowSpace(o.dir, phone.BudgetFor)
			host.Do(func(p *phone.Phone, _ clock.Now) { p.SetBudget(budget) })
		}
		if err := takeAgreement(cmd.Context(), o.dir, host); err != nil {
			log.Error("cannot agree to the new kit", "error", err)
		}
		o.dropCharts(host, log)
	}
	o.dropCharts(host, log)
	ctx, cancel := context.WithTimeout(context.Background(), lastFlush)
	defer cancel()
	defer desk.Finish(ctx)
	if host.Needs().Retired {
		return errRetired
	}
	return host.Flush(ctx)
}

// dropCharts erases those that the app has left in the folder, once the phone may no longer show any.
func (o phoneRunOptions) dropCharts(host *phonehost.Host, log *slog.Logger) {
	if self := host.Status().Self; !self.Revoked && self.Role.Reads() {
		return
	}
	if err := folder.EraseCharts(o.dir); err != nil {
		log.Error("cannot erase the app's charts", "error", err)
	}
}

func (o phoneRunOptions) discover(engine *phone.Phone) func(context.Context) []string {
	if o.noMDNS || !discovery.OnNetwork(append(engine.Addresses(), o.servers...)) {
		return nil
	}
	site := engine.Status().Site
	return func(ctx context.Context) []string { return discovery.Find(ctx, site) }
}
