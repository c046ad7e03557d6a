package boot

import (
	"context"
	"os"
	"runtime"

	"github.com/kardianos/service"
)

// Run calls the program's main work. Windows ends a service that does not report to its manager, so there the work
// runs under that manager, if it started the process. Other systems need nothing but signals.
func Run(ctx context.Context, work func(context.Context) error) error {
	if runtime.GOOS != "windows" || service.Interactive() {
		return work(ctx)
	}
	return runManaged(ctx, work)
}

func runManaged(ctx context.Context, work func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	svc, err := service.New(&running{work: func() error { return work(ctx) }, ctx: ctx, stop: stop}, &service.Config{Name: name})
	if err != nil {
		return err
	}
	return svc.Run()
}

// running is the work, as the service manager starts and stops it.
type running struct {
	work  func() error
	ctx   context.Context
	stop  context.CancelFunc
	ended chan error
}

func (r *running) Start(svc service.Service) error {
	r.ended = make(chan error, 1)
	go func() {
		err := r.work()
		if r.ctx.Err() == nil { // nobody asked it to stop, and only an exit has the manager start it again
			if log, errLog := svc.SystemLogger(nil); errLog == nil {
				_ = log.Error(err)
			}
			os.Exit(1)
		}
		r.ended <- err
	}()
	return nil
}

func (r *running) Stop(service.Service) error {
	r.stop()
	return <-r.ended
}
