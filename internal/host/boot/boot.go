// Package boot has a server start whenever its machine does: under systemd or another init on Linux, launchd on macOS,
// and the service manager on Windows.
package boot

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kardianos/service"
	"github.com/natefinch/atomic"
)

const name = "lifeboat"

// The library's own unit waits two minutes before a restart, and gives up after ten.
const systemdUnit = `[Unit]
Description={{Description}}
After=network.target
StartLimitIntervalSec=0

[Service]
ExecStart={{Path | cmdEscape}}{{range Arguments}} {{. | cmd}}{{end}}
{{if UserName}}User={{UserName}}
{{end}}Restart=always
RestartSec=2
StandardError=journal+console
UMask=0077
NoNewPrivileges=yes
AmbientCapabilities=CAP_NET_BIND_SERVICE

[Install]
WantedBy=multi-user.target
`

// A Server is what is to be started. A standby needs only its folder.
type Server struct {
	Dir   string
	Flags []string // the rest of its command line, with whole paths
}

// Install has the system start a server at every boot. It does not start it now.
func Install(s Server) error { return explain(install(s, programPath())) }

// Ensure is Install, unless the system's service of this name is what started this process.
func Ensure(s Server) error {
	if svc, err := service.New(&running{}, &service.Config{Name: name}); err == nil && !service.Interactive() {
		if status, _ := svc.Status(); status == service.StatusRunning {
			return nil
		}
	}
	return Install(s)
}

// install copies this program first, since it may be running from a stick or a folder of downloads.
func install(s Server, program string) error {
	cfg, err := config(s, program)
	if err != nil {
		return err
	}
	svc, err := service.New(&running{}, cfg)
	if err != nil {
		return err
	}
	if err := copySelf(program); err != nil {
		return err
	}
	if err := svc.Install(); err != nil {
		return fmt.Errorf("%w; if Lifeboat starts at boot already, run `lifeboat boot remove` first", err)
	}
	return nil
}

func config(s Server, program string) (*service.Config, error) {
	dir, err := filepath.Abs(s.Dir)
	if err != nil {
		return nil, err
	}
	arguments := append([]string{"serve", "--data", dir}, s.Flags...)
	owner, err := ownerOf(dir)
	return &service.Config{
		Name: name, DisplayName: "Lifeboat", Description: "Lifeboat clinic records server",
		Executable: program, Arguments: arguments, UserName: owner,
		Option: service.KeyValue{
			"SystemdScript": systemdUnit,
			"RunAtLoad":     true, "KeepAlive": true, // launchd
			"StartType": "automatic", "OnFailure": "restart", "OnFailureDelayDuration": "2s", // Windows
		},
	}, err
}

func copySelf(to string) error {
	self, err := os.Executable()
	if err != nil || self == to {
		return err
	}
	program, err := os.Open(self)
	if err != nil {
		return err
	}
	defer program.Close()
	if err := os.MkdirAll(filepath.Dir(to), 0o755); err != nil {
		return err
	}
	if err := atomic.WriteFile(to, program); err != nil {
		return err
	}
	return os.Chmod(to, 0o755)
}

// Remove stops the service, and has the system forget it.
func Remove() error {
	svc, err := service.New(&running{}, &service.Config{Name: name})
	if err != nil {
		return err
	}
	_ = svc.Stop() // it may not be running
	return explain(svc.Uninstall())
}

func explain(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("this needs an administrator; %s: %w", asAdministrator, err)
	}
	return err
}
