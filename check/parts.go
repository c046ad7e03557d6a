package main

import (
	"context"
	"errors"
	"flag"
	"os"
	"strings"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// The commands here are the clients one by one, for a site whose machines and faults are run by other means.

// recording adds the flags that every client has, and gives it a log.
func recording(flags *flag.FlagSet, do func(context.Context, *record.Log) error) action {
	dir := flags.String("record", "record", "the `folder` for the record, on a disk that no fault touches")
	now := flags.Int64("now", time.Now().UnixMilli(), "the true time in Unix `ms`, on a machine whose clock is wrong")
	return func(ctx context.Context) error {
		log, err := record.Create(*dir, time.UnixMilli(*now))
		if err != nil {
			return err
		}
		return errors.Join(do(ctx, log), log.Close())
	}
}

func phoneCommand(flags *flag.FlagSet) action {
	lifeboat := lifeboatFlag(flags)
	seed := seedFlag(flags)
	name := flags.String("name", "", "the `name` that the phone is enrolled under")
	rate := flags.Float64("rate", 5, "writes a second")
	return recording(flags, func(ctx context.Context, log *record.Log) error {
		cmd := lifeboat().Command(append([]string{"phone", "run"}, flags.Args()...)...)
		cmd.Stderr = os.Stderr
		phone, err := client.StartPhone(cmd, log, *name, *name)
		if err != nil {
			return err
		}
		load := client.NewLoad(*seed)
		go client.Repeat(ctx, *rate, func() { phone.Send(load.Next()) })
		select {
		case <-phone.Ended():
			return errors.New("the phone ended: " + cmd.ProcessState.String())
		case <-ctx.Done():
			defer func() { <-phone.Ended() }()
			return cmd.Process.Kill()
		}
	})
}

func diskCommand(flags *flag.FlagSet) action {
	lifeboat := lifeboatFlag(flags)
	dir := flags.String("data", "", "the stopped server's or phone's `folder`")
	kit := flags.String("kit", "", "for a server, the site's kit `file`")
	of := flags.String("of", "", "the server's URL, or the phone's `name`")
	round := flags.String("round", "", "for a phone, a `label` shared by all the phones, which were stopped together")
	verify := flags.Bool("verify", false, "record only whether the folder verifies")
	return recording(flags, func(_ context.Context, log *record.Log) error {
		if *verify {
			lifeboat().Verify(log, *dir, *kit)
			return nil
		}
		if *round != "" {
			return lifeboat().ReadPhoneDisk(log, *dir, *of, *round)
		}
		return lifeboat().ReadServerDisk(log, *dir, *kit, *of)
	})
}

func faultCommand(flags *flag.FlagSet) action {
	lost := flags.String("lost", "", "the `name` of a phone whose disk is gone")
	return recording(flags, func(_ context.Context, log *record.Log) error {
		log.Add(record.Record{Fault: &record.Fault{What: strings.Join(flags.Args(), " "), Lost: *lost}})
		return nil
	})
}

func calmCommand(flags *flag.FlagSet) action {
	length := flags.Duration("for", 15*time.Second, "how long the spell lasts")
	return recording(flags, func(_ context.Context, log *record.Log) error {
		log.Calm(strings.Join(flags.Args(), " "), func() time.Duration { time.Sleep(*length); return 0 })
		return nil
	})
}

func watchCommand(flags *flag.FlagSet) action {
	seed := seedFlag(flags)
	return calling(flags, func(ctx context.Context, servers []*client.API) error {
		client.Watch(ctx, servers, *seed)
		return nil
	})
}

func settleCommand(flags *flag.FlagSet) action {
	wait := flags.Duration("wait", time.Minute, "how long the site may take to be whole")
	quiet := flags.Duration("quiet", 5*time.Second, "how long it must then stay the same")
	return calling(flags, func(ctx context.Context, servers []*client.API) error {
		ctx, cancel := context.WithTimeout(ctx, *wait)
		defer cancel()
		return client.Settle(ctx, servers, *quiet, true)
	})
}

// calling is recording for a client of the servers whose URLs are the command's arguments.
func calling(flags *flag.FlagSet, do func(context.Context, []*client.API) error) action {
	authority := flags.String("ca", "site.crt", "the `file` with the site's authority, from /ca.crt")
	return recording(flags, func(ctx context.Context, log *record.Log) error {
		pem, err := os.ReadFile(*authority)
		if err != nil {
			return err
		}
		trusting, err := client.Trusting(pem)
		if err != nil {
			return err
		}
		token := func() string { return os.Getenv("LIFEBOAT_TOKEN") }
		var servers []*client.API
		for _, url := range flags.Args() {
			servers = append(servers, &client.API{URL: url, Token: token, HTTP: trusting, Log: log})
		}
		return do(ctx, servers)
	})
}
