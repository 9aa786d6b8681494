//! Prints the numbers from which this tree's tests take their new seeds.

fn main() {
    println!("{}", septet_testing::new_seeds().map(|seed| seed.to_string()).join(" "));
}
