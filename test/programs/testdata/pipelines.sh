for i in $(seq 40); do
	seq $i 20000 | sort -r | tee >(wc -l >/dev/null) | gzip | zcat | awk '{s += $1 * NR} END {print s}'
done | sha256sum
