package diskstore

import "io"

// A throttle holds writes back to the speed of a slow card. Nil holds none back.
type throttle func(bytes int)

func (t throttle) wait(bytes int) {
	if t != nil {
		t(bytes)
	}
}

// A throttled writer waits for its throttle before each write.
type throttled struct {
	to       io.Writer
	throttle throttle
}

func (w throttled) Write(data []byte) (int, error) {
	w.throttle.wait(len(data))
	return w.to.Write(data)
}
