SELECT 1+2, 1::smallint+1::smallint, 1::smallint*3, 7/2, -7/2, -7%3, 2147483647::bigint+1, 5&3, 5|3, 5#3, ~5, 1<<4, -16>>2, abs(-3), gcd(12,18), lcm(4,6)
  --> int4,int2,int4,int4,int4,int4,int8,int4,int4,int4,int4,int4,int4,int4,int4,int4 (3|2|3|3|-3|-1|2147483648|1|7|6|-6|16|-4|3|6|12)
SELECT 2147483647+1
  --> error 22003
SELECT 32767::smallint+1::smallint
  --> error 22003
SELECT 9223372036854775807+1
  --> error 22003
SELECT 4611686018427387904*2
  --> error 22003
SELECT (-2147483647-1)/-1
  --> error 22003
SELECT abs(-9223372036854775807-1)
  --> error 22003
SELECT 1/0
  --> error 22012
SELECT 1.0%0
  --> error 22012
SELECT 1.5::float8/0
  --> error 22012
SELECT 1.50+2.255, 1.50*2.255, 1.50-2, -1.50, abs(-1.50), 10.5%3, -10.5%0.4, div(10.5,3), sign(-2.5), 1+'2', 1.5+'2.25'
  --> numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,int4,numeric (3.755|3.38250|-0.50|-1.50|1.50|1.5|-0.1|3|-1|3|3.75)
SELECT 1.0/3, 10/3.0, 100000/3.0, 0.001/7, 0/3.0, 12345678901234567890.12/7, 1/30000.0, 2.0/2, 9999.0/10000, 1e-20/3, -5.5/2
  --> numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric (0.33333333333333333333|3.3333333333333333|33333.333333333333|0.00014285714285714286|0.00000000000000000000|1763668414462081127.16|0.000033333333333333333333|1.00000000000000000000|0.99990000000000000000|0.0000000000000000000033333333333333333333|-2.7500000000000000)
SELECT 999999999999999999*999999999999999999.99, 92233720368547758.07+0.01, 99999999999999999999999999999999999999+1, 0.000000000000000000001+1
  --> numeric,numeric,numeric,numeric (999999999999999998990000000000000000.01|92233720368547758.08|100000000000000000000000000000000000000|1.000000000000000000001)
SELECT round(2.5), round(-2.5), round(2.345,2), round(2.3,4), round(1250,-2), trunc(2.99), trunc(-2.999,2), ceil(-2.1), floor(-2.1), round(5), round(2.5::float8), round(5,1), floor(7)
  --> numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,float8,float8,numeric,float8 (3|-3|2.35|2.3000|1300|2|-2.99|-2|-3|5|2|5.0|7)
SELECT scale(1.500), trim_scale(1.500), min_scale(100), trim_scale(100.0), width_bucket(5.35,0.024,10.06,5), width_bucket(-1,0,10,5), width_bucket(3::float8,10,0,4)
  --> int4,numeric,int4,numeric,int4,int4,int4 (3|1.5|0|100|3|0|3)
SELECT sqrt(2.0), sqrt(1000000.5), sqrt(0.00001), sqrt(0.0), sqrt(2), sqrt(123456789012345678901234567890.0)
  --> numeric,numeric,numeric,numeric,float8,numeric (1.414213562373095|1000.0002499999688|0.0031622776601683793|0.000000000000000|1.4142135623730951|351364182882014.4)
SELECT exp(1.0), exp(-3.5), exp(20.0), exp(0.0), ln(2.0), ln(1.0), ln(1.05), ln(0.00001), ln(1000000000000.0), log(1000.0), log(2.0,10.0), log(0.5)
  --> numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric (2.7182818284590452|0.03019738342231850|485165195.40979028|1.0000000000000000|0.6931471805599453|0.0000000000000000|0.048790164169432003|-11.512925464970228|27.631021115928548|3.0000000000000000|3.3219280948873623|-0.3010299956639812)
SELECT 2.0^10, 2.5^0.5, 1.05^-3, 10.0^20, 0.0^0, (-2.0)^3, 1.0001^365.5, 2^10, power(2,0.5), 0.0^2.5, power(1.5,2)
  --> error 42883
SELECT sqrt(-1.0)
  --> error 2201F
SELECT ln(0.0)
  --> error 2201E
SELECT (-2.0)^0.5
  --> error 2201F
SELECT 1.5::real+1.5::real, 1.1::real+1, 1.1::real*2.0, 0.1::float8+0.2, 1.1::real=1.1, 'NaN'::float8='NaN', 'NaN'::float8>'Infinity', 0::float8=-(0::float8), 1/3::real, pi(), degrees(1), cbrt(8)
  --> float4,float8,float8,float8,bool,bool,bool,bool,float8,float8,float8,float8 (3|2.100000023841858|2.200000047683716|0.30000000000000004|f|t|t|t|0.3333333333333333|3.141592653589793|57.29577951308232|2)
SELECT 1e308::float8*10
  --> error 22003
SELECT 1e38::real*10::real
  --> error 22003
SELECT 1e300::float8::real
  --> error 22003
SELECT 2.5::int, 3.5::float8::int, 2.5::float8::int, (-2.5)::bigint, 1.005::numeric(5,2), 1::numeric(5,2), (1/3::float8)::numeric, 1.1::real::numeric, 1e20::float8::numeric, true::int, 2::boolean, 1.50::numeric, 1.50::text, 0.1::real::float8
  --> int4,int4,int4,int8,numeric,numeric,numeric,numeric,numeric,int4,bool,numeric,text,float8 (3|4|2|-3|1.01|1.00|0.333333333333333|1.1|100000000000000000000|1|t|1.50|1.50|0.10000000149011612)
SELECT 1000::numeric(5,2)
  --> error 22003
SELECT 99999::smallint
  --> error 22003
SELECT 1e19::bigint
  --> error 22003
SELECT 'x'::int
  --> error 22P02
SELECT true::bigint
  --> error 42846
SELECT 12345678901234567890.5::numeric(38,4)*2, 12345678901234567890.5::numeric(38,4)=12345678901234567890.50, '1.5'::numeric(30,2)+1
  --> numeric,bool,numeric (24691357802469135781.0000|t|2.50)
SELECT true::text, 'ab'::char(4), 'ab'::char(4)::text, 'abcdef'::varchar(3), 'ab'::char(4)||'|', concat('ab'::char(4),'|',true,NULL,1.50), 'a'||1, 1.5||'a', 'a'||true, 'a'||NULL, concat_ws('-',1,NULL,'b'), concat_ws(NULL,1)
  --> text,char,text,varchar,text,text,text,text,text,text,text,text (true|ab  |ab|abc|ab||ab  |t1.50|a1|1.5a|atrue|null|1-b|null)
SELECT 'ab'::char(4)='ab', 'ab'::char(4)='ab '::char(3), 'ab'::char(4)='ab '::text, 'ab'::char(4)='ab '::varchar, 'ab'::char(4)<'ab!', 'ab'::char(4) LIKE 'ab', length('ab'::char(4)), octet_length('ab'::char(4)), 'ab'::char(4) IN ('ab','c'), 'Z'<'a', 'é'>'z'
  --> bool,bool,bool,bool,bool,bool,int4,int4,bool,bool,bool (t|t|f|t|t|f|2|4|t|t|t)
SELECT NULL AND false, NULL AND true, NULL OR true, NULL OR false, NOT NULL::boolean, NULL IS TRUE, NULL IS NOT FALSE, NULL::boolean IS UNKNOWN, 1 IS DISTINCT FROM NULL, NULL::int IS NOT DISTINCT FROM NULL, 1.0 IS DISTINCT FROM 1
  --> bool,bool,bool,bool,bool,bool,bool,bool,bool,bool,bool (f|null|t|null|null|f|t|t|t|t|f)
SELECT 1 IN (2,NULL), 1 IN (1,NULL), 1 NOT IN (2,3), 1.0 IN (1,2), 1 IN (1.5,2), 2 BETWEEN 1 AND 2.5, 1 = ANY('{1,2}'), 'a' = ANY('{b,NULL}')
  --> bool,bool,bool,bool,bool,bool,bool,bool (null|t|t|t|f|t|t|null)
SELECT 0::numeric(12,2) IN (1.505,2.505), 0::numeric(12,2) NOT IN (1.505,2.505)
  --> bool,bool (f|t)
SELECT coalesce(NULL,1,2.50), nullif(1,1), nullif(1,2::bigint), nullif(1,2.0), nullif('a','b'), greatest(1,2.50,NULL), least('b','a'), CASE WHEN false THEN 1/0 ELSE 2 END, CASE 2 WHEN 1 THEN 'a' WHEN 2 THEN 'b' END, CASE WHEN true THEN 1 ELSE 2.5::real END, coalesce('a'::varchar,'b'::text), coalesce(NULL,'a'::char(3))
  --> numeric,int4,int4,numeric,text,numeric,text,int4,text,float4,varchar,char (1|null|1|1|a|2.50|a|2|b|1|a|a  )
SELECT CASE WHEN true THEN 1 ELSE true END
  --> error 42804
SELECT 1 = 'a'::text
  --> error 42883
SELECT no_such_function(1)
  --> error 42883
SELECT upper('aé'), lower('AÉ'), length('héé😀'), substring('héllo',2,3), substring('hello',-1,4), substr('hello',9), left('héllo',2), left('héllo',-2), right('héllo',4), right('héllo',-1), position('l' IN 'héllo'), strpos('a',''), reverse('é😀a'), initcap('hello wORLD_x 1a')
  --> text,text,int4,text,text,text,text,text,text,text,int4,int4,text,text (Aé|aÉ|4|éll|he||hé|hél|éllo|éllo|3|1|a😀é|Hello World_X 1a)
SELECT trim('  a '), ltrim('xxa','x'), rtrim('a😀','😀'), trim(BOTH 'x' FROM 'xax'), lpad('é',4,'xy'), rpad('abc',2), lpad('a',-1), repeat('ab',2), replace('aaa','aa','b'), translate('héllo','él','E'), split_part('a,b,,c',',',4), split_part('a,b',',',-1), overlay('hello' PLACING 'XX' FROM 2 FOR 3)
  --> text,text,text,text,text,text,text,text,text,text,text,text,text (a|a|a|a|xyxé|ab||abab|ba|hEo|c|b|hXXo)
SELECT ascii('é'), chr(233), md5('a'), to_hex(255), to_hex(-1), starts_with('abc','ab'), encode('ab'::bytea,'hex'), encode('ab'::bytea,'base64'), decode('6162','hex'), sha256('a'::bytea), quote_literal('a''b'), length('\x0102'::bytea), '\x01'::bytea||'\x02', bit_length('é')
  --> int4,text,text,text,text,bool,text,text,bytea,bytea,text,int4,bytea,int4 (233|é|0cc175b9c0f1b6a831c399e269772661|ff|ffffffff|t|6162|YWI=|\x6162|\xca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bb|'a''b'|2|\x0102|16)
SELECT quote_ident('a_1'), quote_ident('order'), quote_ident('A"b'), quote_ident('1a'), quote_ident('')
  --> text,text,text,text,text (a_1|"order"|"A""b"|"1a"|"")
SELECT substring('a',1,-1)
  --> error 22011
SELECT 'abc' LIKE 'a%', 'abc' LIKE '_b_', 'é' LIKE '_', 'é' LIKE '__', 'a%c' LIKE 'a\%c', 'abc' LIKE '%', '' LIKE '%%', 'abab' LIKE '%ab', 'ab' LIKE 'ab%b', 'aXbXc' LIKE 'a%X%c', 'ABC' ILIKE 'a_c', 'É' ILIKE 'é', 'a_' LIKE 'a!_' ESCAPE '!', 'aéb' LIKE '%_b', 'ab' NOT LIKE 'b%'
  --> bool,bool,bool,bool,bool,bool,bool,bool,bool,bool,bool,bool,bool,bool,bool (t|t|t|f|t|t|t|t|f|t|t|f|t|t|t)
SELECT 'abc' ~ '^a.c$', 'ABC' ~* 'b', 'abc' !~ '\d', 'a b' ~ '\yb', 'a1' ~ '[[:alpha:]][[:digit:]]', substring('foo123' FROM '[0-9]+'), substring('foo123' FROM '(o+)1'), substring('abcd' FROM 'a|ab|abc'), regexp_replace('a1b22','\d+','<\&>','g'), regexp_replace('abc','(a)(b)','\2\1'), regexp_replace('abc','x*','-','g')
  --> bool,bool,bool,bool,bool,text,text,text,text,text,text (t|t|t|t|t|123|oo|abc|a<1>b<22>|bac|-a-b-c-)
SELECT 'a' ~ '('
  --> error 2201B
SELECT date '2024-01-31'+1, 1+date '2024-01-31', date '2024-03-01'-date '2024-02-01', date '2024-01-31'+interval '1 month', timestamp '2024-03-31 10:00'-interval '1 month 1 day 1 hour', timestamp '2024-03-01'-timestamp '2024-01-01 01:00', date '2024-01-01'=timestamp '2024-01-01', timestamp 'infinity'+interval '1 day', timestamp '1969-12-31 23:00'::date
  --> date,date,int4,timestamp,timestamp,interval,bool,timestamp,date (2024-02-01|2024-02-01|29|2024-02-29 00:00:00|2024-02-28 09:00:00|59 days 23:00:00|t|infinity|1969-12-31)
SELECT interval '1 month'*1.5, interval '1 day'/7, interval '1 year 1 day'/5, -interval '1 day 2 hours', interval '1 month'=interval '30 days', interval '25 hours'>interval '1 day', justify_hours(interval '1 day -50 hours'), justify_days(interval '65 days'), justify_interval(interval '1 mon -1 hour'), 2*interval '1:30'
  --> interval,interval,interval,interval,bool,bool,interval,interval,interval,interval (1 mon 15 days|03:25:42.857143|2 mons 12 days 04:48:00|-1 days -02:00:00|t|t|-1 days -02:00:00|2 mons 5 days|29 days 23:00:00|03:00:00)
SELECT date_trunc('week',timestamp '2024-01-03 10:00'), date_trunc('quarter',timestamp '2024-05-03'), date_trunc('hour',timestamp '1960-01-03 10:20:30'), date_trunc('century',timestamp '2000-06-01'), date_trunc('month',date '2024-05-03'), date_trunc('hour',interval '1 day 2:30'), date_trunc('day',timestamptz '2024-01-01 02:00Z','America/New_York'), date_bin('15 minutes',timestamp '2024-01-01 10:20',timestamp '2000-01-01')
  --> timestamp,timestamp,timestamp,timestamp,timestamptz,interval,timestamptz,timestamp (2024-01-01 00:00:00|2024-04-01 00:00:00|1960-01-03 10:00:00|1901-01-01 00:00:00|2024-05-01 00:00:00+00|1 day 02:00:00|2023-12-31 05:00:00+00|2024-01-01 10:15:00)
SELECT extract(year FROM date '2024-02-03'), extract(epoch FROM date '2024-02-03'), extract(epoch FROM timestamp '2024-02-03 01:02:03.5'), extract(second FROM timestamp '2024-02-03 01:02:03.5'), extract(milliseconds FROM timestamp '2024-02-03 01:02:03.5'), extract(dow FROM date '2024-02-04'), extract(week FROM date '2021-01-01'), extract(isoyear FROM date '2021-01-01'), extract(doy FROM date '2024-12-31'), extract(century FROM date '2000-01-01'), extract(year FROM date '0001-01-01 BC'), extract(month FROM timestamp 'infinity')
  --> numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric (2024|1706918400|1706922123.500000|3.500000|3500.000|0|53|2020|366|20|-1|null)
SELECT extract(epoch FROM interval '1 year 1 mon 1 day 1.5 s'), extract(hour FROM interval '100 hours'), extract(month FROM interval '14 months'), date_part('second',timestamp '2024-02-03 01:02:03.5'), date_part('hour',date '2024-02-03'), date_part('epoch',timestamptz '2024-02-03 01:02:03.25Z')
  --> numeric,numeric,numeric,float8,float8,float8 (34236001.500000|100|2|3.5|0|1706922123.25)
SELECT 'a' ~ '[[.a.]]'
  --> error 0A000
SELECT extract(hour FROM date '2024-01-01')
  --> error 0A000
SELECT date_trunc('fortnight',timestamp '2024-01-01')
  --> error 22023
SELECT age(timestamp '2024-03-01',timestamp '2023-01-31 12:00'), age(timestamp '2001-04-10',timestamp '1957-06-13'), age(timestamp '2023-01-31',timestamp '2024-03-01'), make_date(2024,2,29), make_timestamp(2024,1,2,3,4,5.5), to_timestamp(1700000000.5), isfinite(date 'infinity'), timestamptz '2024-07-01 12:00Z' AT TIME ZONE 'Asia/Kolkata', timestamp '2024-11-03 01:30' AT TIME ZONE 'America/New_York'
  --> interval,interval,interval,date,timestamp,timestamptz,bool,timestamp,timestamptz (1 year 1 mon 12:00:00|43 years 9 mons 27 days|-1 years -1 mons -1 days|2024-02-29|2024-01-02 03:04:05.5|2023-11-14 22:13:20.5+00|f|2024-07-01 17:30:00|2024-11-03 06:30:00+00)
SELECT make_date(2023,2,29)
  --> error 22008
SELECT to_char(timestamp '2024-03-05 14:07:09.123456','YYYY-MM-DD"T"HH24:MI:SS.MS US HH12 am'), to_char(timestamp '2024-03-05','FMMonth FMDDth, Month DAY Dy mon Q IW IYYY DDD D YY J'), to_char(date '2024-03-05','yyyymmdd'), to_char(timestamptz '2024-03-05Z','TZ OF TZH:TZM')
  --> text,text,text,text (2024-03-05T14:07:09.123 123456 02 pm|March 5th, March     TUESDAY   Tue mar 1 10 2024 065 3 24 2460375|20240305|UTC +00 +00:00)
SELECT to_date('20240305','YYYYMMDD'), to_date('5 Mar 24','DD Mon YY'), to_date('2024/3/5','YYYY-MM-DD'), to_timestamp('2024-03-05 02:07:09.5 PM','YYYY-MM-DD HH12:MI:SS.MS AM')
  --> date,date,date,timestamptz (2024-03-05|2024-03-05|2024-03-05|2024-03-05 14:07:09.5+00)
SELECT to_char(1234567.891,'9,999,999.99'), to_char(-12.5,'999,990.00'), to_char(0.5,'FM990.99'), to_char(0.5,'9.99'), to_char(0,'999'), to_char(12,'0000'), to_char(-12,'S9999'), to_char(-12,'999MI'), to_char(12345,'999.9'), to_char(1234.5,'FM$9,999.00'), to_char(12,'FM999.99'), to_char(-0.001,'0.99'), to_char(0,'FM9.99'), to_char(1.5::float8,'990.0%')
  --> text,text,text,text,text,text,text,text,text,text,text,text,text,text ( 1,234,567.89|     -12.50|0.5|  .50|   0| 0012|  -12| 12-| ###.#|$1,234.50|12.| 0.00|0.|   1.5%)
SELECT format('%s|%5s|%-5s|%I|%L|%L|%%|%1$s %s$', true, 1.50, 'é', 'A b', 'it''s', NULL), format(NULL), num_nulls(1,NULL,'a'), num_nonnulls(1,NULL,'a'), make_interval(1,2,3,4,5,6,7.5), make_interval(0,1), clock_timestamp()>'2020-01-01'
  --> text,text,int4,int4,interval,interval,bool (t| 1.50|é    |"A b"|'it''s'|NULL|%|t 1.50$|null|1|2|1 year 2 mons 25 days 05:06:07.5|1 mon|t)
SELECT format('%s %s', 1)
  --> error 22023
SET TIME ZONE America/New_York
SELECT timestamptz '2024-03-09 12:00'+interval '1 day', timestamptz '2024-03-09 12:00'+interval '24 hours', timestamptz '2024-03-11'-timestamptz '2024-03-09', timestamp '2024-03-10 02:30'::timestamptz, timestamptz '2024-01-01 03:00Z'::date, date '2024-07-01'::timestamptz, date_trunc('hour',timestamptz '2024-11-03 05:30Z'), date_trunc('day',timestamptz '2024-11-03 20:00Z'), extract(hour FROM timestamptz '2024-07-01 12:00Z'), extract(timezone_hour FROM timestamptz '2024-07-01 12:00Z'), timestamptz '2024-07-01 12:00Z'::text
  --> timestamptz,timestamptz,interval,timestamptz,date,timestamptz,timestamptz,timestamptz,numeric,numeric,text (2024-03-10 12:00:00-04|2024-03-10 13:00:00-04|1 day 23:00:00|2024-03-10 03:30:00-04|2023-12-31|2024-07-01 00:00:00-04|2024-11-03 01:00:00-04|2024-11-03 00:00:00-04|8|-4|2024-07-01 08:00:00-04)
