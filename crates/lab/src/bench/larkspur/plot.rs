//! Lines over the time of a run, as SVG, with its faults behind them.

use super::watch::Watch;

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 290.0;
/// The edges of the area for the lines.
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 16.0;
const TOP: f64 = 66.0;
const BOTTOM: f64 = HEIGHT - 36.0;
/// Okabe and Ito's, which colour-blind readers can tell apart.
const COLOURS: [&str; 7] =
    ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#000000"];

pub struct Plot {
    pub title: &'static str,
    pub logarithmic: bool,
    /// Each with its name, and its values by the second. A value of zero breaks a logarithmic line.
    pub lines: Vec<(String, Vec<(f64, f64)>)>,
}

impl Plot {
    pub fn svg(&self, seconds: f64, watch: &Watch) -> String {
        let x = |second: f64| LEFT + (RIGHT - LEFT) * second.min(seconds) / seconds;
        let ticks = self.ticks();
        let scale = |value: f64| if self.logarithmic { value.log10() } else { value };
        let (low, high) = (scale(ticks[0]), scale(ticks[ticks.len() - 1]));
        let y = |value: f64| BOTTOM - (BOTTOM - TOP) * (scale(value) - low) / (high - low);

        let mut svg = format!(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {HEIGHT}' \
             font-family='sans-serif' font-size='12'>\n\
             <rect width='{WIDTH}' height='{HEIGHT}' fill='white'/>\n\
             <text x='{LEFT}' y='18' font-size='15' font-weight='bold'>{}</text>\n",
            self.title
        );
        svg += &faults(watch, x);
        for &tick in &ticks {
            svg += &format!("<path d='M{LEFT} {:.1}H{RIGHT}' stroke='#ddd'/>\n", y(tick));
            svg += &text(LEFT - 6.0, y(tick) + 4.0, "end", "#444", &number(tick));
        }
        for second in (0..=seconds as usize).step_by(round_up(seconds / 12.0).max(1.0) as usize) {
            svg += &text(x(second as f64), BOTTOM + 15.0, "middle", "#444", &second.to_string());
        }
        let caption = format!(
            "Seconds. Grey: a site replaces its replica. Hostile throughout: sites {:?}.",
            Vec::from_iter(&watch.gang)
        );
        svg += &text(LEFT, HEIGHT - 5.0, "start", "#444", &caption);
        let mut legend_x = LEFT;
        for ((name, points), colour) in self.lines.iter().zip(COLOURS.iter().cycle()) {
            svg += &text(legend_x, 37.0, "start", colour, &format!("— {name}"));
            legend_x += 34.0 + 6.5 * name.len() as f64;
            for stretch in points.split(|(_, value)| !scale(*value).is_finite()) {
                let point = |(at, value): &(f64, f64)| format!("{:.1},{:.1} ", x(*at), y(*value));
                let points: String = stretch.iter().map(point).collect();
                svg += &format!("<polyline points='{points}' fill='none' stroke='{colour}'/>\n");
            }
        }
        svg + "</svg>\n"
    }

    /// At least two, which enclose all values.
    fn ticks(&self) -> Vec<f64> {
        let values = self.lines.iter().flat_map(|(_, points)| points).map(|(_, value)| *value);
        let values = values.filter(|&value| value > 0.0);
        let most = values.clone().reduce(f64::max).unwrap_or(1.0);
        if self.logarithmic {
            let low = values.fold(most, f64::min).log10().floor() as i32;
            let high = (most.log10().ceil() as i32).max(low + 1);
            return (low..=high).map(|power| 10_f64.powi(power)).collect();
        }
        let step = round_up(most / 5.0);
        (0..=(most / step) as u32 + 1).map(|steps| f64::from(steps) * step).collect()
    }
}

fn faults(watch: &Watch, x: impl Fn(f64) -> f64) -> String {
    let band = |seconds: &std::ops::Range<u32>, colour| {
        let (from, to, height) = (x(seconds.start.into()), x(seconds.end.into()), BOTTOM - TOP);
        format!("<path d='M{from:.1} {TOP}H{to:.1}v{height}H{from:.1}' fill='{colour}'/>\n")
    };
    let mut svg = String::new();
    for recovery in &watch.recoveries {
        svg += &band(&recovery.seconds, "#eee");
        let site = recovery.site.to_string();
        svg += &text(x(recovery.seconds.start.into()), TOP - 3.0, "start", "#777", &site);
    }
    svg += &band(&watch.beyond_promises(), "#fdd");
    if let Some(kill) = &watch.kill {
        let (at, top) = (x(kill.at_s.into()), TOP - 24.0);
        svg += &format!("<path d='M{at:.1} {top}V{BOTTOM}' stroke='#c00' stroke-dasharray='4'/>\n");
        svg += &text(at + 4.0, top + 9.0, "start", "#c00", &format!("site {} killed", kill.site));
    }
    svg
}

fn text(x: f64, y: f64, anchor: &str, colour: &str, text: &str) -> String {
    format!("<text x='{x:.1}' y='{y:.1}' text-anchor='{anchor}' fill='{colour}'>{text}</text>\n")
}

/// To 1, 2 or 5 times a power of ten.
fn round_up(value: f64) -> f64 {
    let power = 10_f64.powf(value.log10().floor());
    power * [1.0, 2.0, 5.0].into_iter().find(|factor| factor * power >= value).unwrap_or(10.0)
}

fn number(value: f64) -> String {
    format!("{value:.4}").trim_end_matches('0').trim_end_matches('.').into()
}
