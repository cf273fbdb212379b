export USER=root
cargo new -q --vcs none sums
cd sums
echo 'fn main() { println!("{}", (1..1000u64).map(|n| n * n).sum::<u64>()) } #[test] fn runs() { main() }' >src/main.rs
cargo run -q --offline -j3
sed -i s/1000/2000/ src/main.rs
cargo run -q --offline -j3
cargo test -q --offline -j3 | sed 's/ in [0-9].*//'
