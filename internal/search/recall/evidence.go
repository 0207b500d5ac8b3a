package recall

import "math"

const (
	// Target is the promised mean recall.
	Target = 0.95
	// maxLoss is the mean loss that an effort may have in audits. It leaves a tenth of the permitted loss for the rows
	// that the reference misses too.
	maxLoss = 0.9 * (1 - Target)
	// errorProbability bounds the probability of a proof for an effort whose mean loss exceeds maxLoss.
	errorProbability = 0.05
	// MinHitCount is the number of hits for which Target is promised, and the least that an audit compares.
	MinHitCount = 10

	// doubtWeight makes evidence.doubt grow fastest if each of MinHitCount hits is lost with probability 2 * maxLoss.
	// It is the mean of loss - maxLoss over its mean square.
	doubtWeight = maxLoss / (2*maxLoss*(1-2*maxLoss)/MinHitCount + maxLoss*maxLoss)
)

var (
	// decisionThreshold is the evidence that proves an effort, or ends an attempt to prove it.
	decisionThreshold = -math.Log(errorProbability)
	// refutationThreshold is the doubt that ends the use of an effort. That test restarts without end, so it errs at some
	// time for any threshold, and each error costs a new proof. An effort is in doubt long before, so the additional
	// audits are urgent ones.
	refutationThreshold = 2 * decisionThreshold
)

// evidence holds two sequential tests of whether the mean loss of one effort is at most maxLoss. Each is the logarithm
// of a product whose factors have an expectation of at most 1 while its hypothesis is false. So Ville's inequality
// bounds its errors after any number of audits, for any distribution of losses in [0, 1].
type evidence struct {
	isAccepted bool
	// support is the evidence for the effort since its last refutation.
	support float64
	// doubt is the evidence against the effort. It never falls below 0, so earlier audits cannot dilute recent losses.
	doubt float64
}

func (e *evidence) addLoss(loss float64, canProve bool) {
	if canProve && !e.isAccepted {
		e.support += math.Log1p(maxLoss - loss)
		e.isAccepted = e.support >= decisionThreshold
	}
	e.doubt = max(e.doubt+math.Log1p(doubtWeight*(loss-maxLoss)), 0)
	if e.doubt >= refutationThreshold || e.doubt >= decisionThreshold && !e.isAccepted {
		*e = evidence{}
	}
}

// isInDoubt reports whether the recent losses call for urgent audits.
func (e *evidence) isInDoubt() bool { return e.doubt >= decisionThreshold/2 }
