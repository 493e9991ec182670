package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// computeZipfShares returns count shares proportional to rank^-exponent, which add up to 1.
func computeZipfShares(count int, exponent float64) []float64 {
	shares := make([]float64, count)
	var total float64
	for index := range shares {
		shares[index] = math.Pow(float64(index+1), -exponent)
		total += shares[index]
	}
	for index := range shares {
		shares[index] /= total
	}
	return shares
}

// computeSizes bisects for the scale at which the clamped sizes add up to the membership count.
func (g Groups) computeSizes(handsetCount int) []int {
	maxSize := handsetCount
	if g.MaxSize != 0 {
		maxSize = min(maxSize, g.MaxSize)
	}
	shares := computeZipfShares(g.Count, g.SizeZipf)
	sizes := make([]int, g.Count)
	applyScale := func(scale float64) (total int) {
		for index, share := range shares {
			sizes[index] = int(min(max(math.Round(scale*share), float64(g.MinSize)), float64(maxSize)))
			total += sizes[index]
		}
		return total
	}
	expectedTotal := int(math.Round(g.PerHandset * float64(handsetCount)))
	lowScale, highScale := 0.1, float64(maxSize)/shares[g.Count-1]
	for range 50 {
		if scale := math.Sqrt(lowScale * highScale); applyScale(scale) > expectedTotal {
			highScale = scale
		} else {
			lowScale = scale
		}
	}
	// Equal shares round together, which can leave a remainder.
	remainder := expectedTotal - applyScale(lowScale)
	for index := range sizes {
		if remainder > 0 && sizes[index] < maxSize {
			sizes[index]++
			remainder--
		}
	}
	return sizes
}

func (p *Plan) planStandingGroups() {
	workload := p.Workload
	sampler := handsetSampler{random: p.newRandom(membershipStream), handsetCount: workload.Handsets}
	activityShares := computeZipfShares(workload.Groups.Count, workload.Talk.ActivityZipf)
	for index, size := range workload.Groups.computeSizes(workload.Handsets) {
		p.Groups = append(p.Groups, Group{
			Name:              fmt.Sprintf("group-%d", index+1),
			CreateAt:          BeforeStart,
			RequestsPerSecond: workload.Talk.RequestsPerSecond * activityShares[index],
			OrderFraction:     workload.Talk.OrderFraction,
		})
		for len(p.Groups[index].Members) < size {
			handset := sampler.drawHandset()
			if joined := p.Handsets[handset].Memberships; len(joined) == 0 || joined[len(joined)-1].Group != index {
				p.addMembership(Membership{Handset: handset, Group: index, JoinAt: BeforeStart})
			}
		}
	}
}

// handsetSampler draws every handset once before it repeats any. Independent draws would leave
// 13% of the handsets without a group at two memberships per handset, and so lighten the load.
type handsetSampler struct {
	random       *rand.Rand
	handsetCount int
	remaining    []int
}

func (s *handsetSampler) drawHandset() int {
	if len(s.remaining) == 0 {
		s.remaining = s.random.Perm(s.handsetCount)
	}
	handset := s.remaining[0]
	s.remaining = s.remaining[1:]
	return handset
}

func (p *Plan) planIncidents() {
	random := p.newRandom(incidentStream)
	for index, incident := range p.Workload.Incidents {
		p.Groups = append(p.Groups, Group{
			Name:              fmt.Sprintf("incident-%d", index+1),
			IsIncident:        true,
			CreateAt:          incident.At.Duration(),
			RequestsPerSecond: incident.RequestsPerSecond,
			OrderFraction:     p.Workload.Talk.OrderFraction,
		})
		for order, handset := range random.Perm(p.Workload.Handsets)[:incident.InitialMembers+incident.Members] {
			joinAt := incident.At
			if order >= incident.InitialMembers {
				joinAt += incident.JoinDelay +
					incident.JoinWindow*Seconds(order-incident.InitialMembers+1)/Seconds(incident.Members)
			}
			p.addMembership(Membership{Handset: handset, Group: len(p.Groups) - 1, JoinAt: joinAt.Duration()})
		}
	}
}

func (p *Plan) planBroadcasts() {
	random := p.newRandom(broadcastStream)
	for index, broadcast := range p.Workload.Broadcasts {
		p.Groups = append(p.Groups, Group{
			Name: fmt.Sprintf("broadcast-%d", index+1), IsBroadcast: true, CreateAt: BeforeStart,
			RequestsPerSecond: broadcast.RequestsPerSecond, OrderFraction: broadcast.OrderFraction,
		})
		for _, handset := range random.Perm(p.Workload.Handsets)[:broadcast.Members] {
			p.addMembership(Membership{Handset: handset, Group: len(p.Groups) - 1, JoinAt: BeforeStart})
		}
	}
}

// FindBusiestGroup returns the index of the group with the most expected listener-frames per
// second at the given time.
func (p *Plan) FindBusiestGroup(at time.Duration) int {
	busiestIndex, highestLoad := 0, 0.0
	meanBurstSeconds := p.Workload.Talk.computeMeanBurstSeconds()
	for index, group := range p.Groups {
		listenerCount := -1
		for _, member := range group.Members {
			if member.JoinAt <= at && at < p.Handsets[member.Handset].DepartAt {
				listenerCount++
			}
		}
		load := float64(listenerCount) * min(1, group.RequestsPerSecond*meanBurstSeconds)
		if load > highestLoad {
			busiestIndex, highestLoad = index, load
		}
	}
	return busiestIndex
}
