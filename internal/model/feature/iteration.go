package feature

// The IDs of iterations. Every release of the proxy passes an ID on unchanged, and compares the fingerprints that the
// query nodes return. So an ID can select another fingerprint without a change of the protocol.
const (
	// IterationIDCount is also the lowest ID.
	IterationIDCount = 1 << 30
	// FullFingerprintIDCount is the number of the highest IDs, for which HasFullFingerprint is true.
	FullFingerprintIDCount = 1 << 16
)

// HasFullFingerprint reports whether a node with IterationRestore adds the output fingerprints of its views to the
// fingerprint of an iteration. Such IDs are for the clients that return only one fingerprint.
func HasFullFingerprint(iterationID uint64) bool {
	return iterationID >= 2*IterationIDCount-FullFingerprintIDCount
}
