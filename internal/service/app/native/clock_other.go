//go:build !linux

package native

import "lifeboat/internal/model/clock"

func deviceClock() clock.Source { return clock.System() }
