package hostsetup

import (
	"cmp"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// minNodeCPUCount is the smallest share of a node: one CPU for its event loop, and one for its I/O.
const minNodeCPUCount = 2

// core is a physical core, with the logical CPUs of its hardware threads.
type core struct {
	packageID, coreID int
	cpus              []int
}

// listCores returns the cores that this process may use, ordered by processor package.
func listCores() ([]core, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("list the CPUs: %w", err)
	}
	var cores []core
	for cpu := 0; allowed.Count() > 0; cpu++ {
		if !allowed.IsSet(cpu) {
			continue
		}
		allowed.Clear(cpu)
		packageID, packageErr := readTopologyID(cpu, "physical_package_id")
		coreID, coreErr := readTopologyID(cpu, "core_id")
		if err := cmp.Or(packageErr, coreErr); err != nil {
			return nil, fmt.Errorf("read the topology of CPU %d: %w", cpu, err)
		}
		index := slices.IndexFunc(cores, func(c core) bool { return c.packageID == packageID && c.coreID == coreID })
		if index < 0 {
			index, cores = len(cores), append(cores, core{packageID: packageID, coreID: coreID})
		}
		cores[index].cpus = append(cores[index].cpus, cpu)
	}
	slices.SortStableFunc(cores, func(a, b core) int { return cmp.Compare(a.packageID, b.packageID) })
	return cores, nil
}

func readTopologyID(cpu int, fileName string) (id int, err error) {
	content, err := os.ReadFile(fmt.Sprintf("/sys/devices/system/cpu/cpu%d/topology/%s", cpu, fileName))
	if err == nil {
		_, err = fmt.Sscan(string(content), &id)
	}
	return id, err
}

// divideCores returns the CPUs of each of nodeCount nodes, which get consecutive whole cores.
// Every element is empty if there is one node, or if a share would be below minNodeCPUCount.
func divideCores(cores []core, nodeCount int) [][]int {
	shares := make([][]int, nodeCount)
	for index := range shares {
		for _, c := range cores[index*len(cores)/nodeCount : (index+1)*len(cores)/nodeCount] {
			shares[index] = append(shares[index], c.cpus...)
		}
		if nodeCount == 1 || len(shares[index]) < minNodeCPUCount {
			return make([][]int, nodeCount)
		}
		slices.Sort(shares[index])
	}
	return shares
}
