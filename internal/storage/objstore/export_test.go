package objstore

// ProbeMultipart is for the tests that need the emulator, which imports this package.
var ProbeMultipart = (*S3).probeMultipart

// EnableMultipart gives store the result of a successful probe.
func EnableMultipart(store *S3) {
	store.multipart.result.Store(&multipartResult{true, store.GetOutageCount()})
}
