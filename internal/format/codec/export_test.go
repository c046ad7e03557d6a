package codec

// The second decoder is in another package, so that it can share nothing with the first but these.
var (
	Sample           = sample
	Hurried          = hurried
	WithSampleFields = withSampleFields
)
